#include "days/clearer.h"

#include <fstream>

#include "model/run.h"

namespace headroom::operate {

Clearer::Clearer(const Reference& firm, Date today) : today_(today) {
    for (const auto& [symbol, sector, contract] : firm.instruments()) {
        if (contract.kind != InstrumentKind::stock) continue;
        list(symbol, symbol, contract);
        sectors_[symbol] = sector;
        prices_[symbol] = to_double(contract.opening_price);
    }
    for (const Account& account : firm.accounts()) {
        open(account);
        for (const Position& each : account.positions) {
            const std::string& symbol = firm.instrument(each.instrument).symbol;
            trade(account.name, symbol, each.quantity, prices_.at(symbol));
        }
    }
}

void Clearer::list(const std::string& symbol, const std::string& underlying, const Contract& terms,
                   Date last_day) {
    listed_[symbol] = {underlying, terms, last_day};
}

void Clearer::open(Account account) {
    Book& book = books_[account.name];
    book.cash = to_double(account.equity);
    book.account = std::move(account);
}

void Clearer::trade(const std::string& account, const std::string& symbol, Quantity lots,
                    double price) {
    Book& book = books_.at(account);
    book.cash -= static_cast<double>(lots) * listed_.at(symbol).terms.multiplier * price;
    if ((book.lots[symbol] += lots) == 0) book.lots.erase(symbol);
}

void Clearer::split(const std::string& stock, int after, int before) {
    const double price = prices_.at(stock);
    prices_[stock] = price * before / after;
    for (auto& [name, book] : books_) {
        if (!book.lots.contains(stock)) continue;
        const Quantity held = book.lots[stock];
        trade(name, stock, -held, price);
        trade(name, stock, held * after / before, prices_[stock]);
    }
}

void Clearer::start_day(Date date) {
    today_ = date;
    std::erase_if(listed_, [&](const auto& each) {
        const auto& [symbol, option] = each;
        if (!option.terms.is_option() || option.last_day - date >= 0) return false;
        const int way = option.terms.kind == InstrumentKind::call ? 1 : -1;
        const bool is_exercised = way * (prices_.at(option.underlying) - option.terms.strike) > 0;
        for (auto& [name, book] : books_) {
            const auto held = book.lots.extract(symbol);
            if (!held || !is_exercised) continue;
            trade(name, option.underlying,
                  way * held.mapped() * std::llround(option.terms.multiplier), option.terms.strike);
        }
        return true;
    });
}

Contract Clearer::today(const std::string& symbol) const {
    const Listed& listed = listed_.at(symbol);
    Contract contract = listed.terms;
    contract.opening_price = price_near(prices_.at(listed.underlying));
    if (contract.is_option()) contract.expiry_days = listed.last_day - today_;
    return contract;
}

double Clearer::limit(const Book& book, const Prices& prices, const Reference& ids) const {
    model::Portfolio portfolio{.cash = money_below(book.cash)};
    for (const auto& [symbol, lots] : book.lots) {
        Contract contract = today(symbol);
        contract.underlying = ids.find_instrument(underlying_of(symbol)).value_or(InstrumentId{});
        contract.sector = ids.contract(contract.underlying).sector;
        portfolio.holdings.push_back({ids.find_instrument(symbol).value_or(InstrumentId{}), 0, lots,
                                      price_near(prices.at(underlying_of(symbol))), contract});
    }
    return to_double(model::limit_from_tables(portfolio));
}

void Clearer::write_files(const std::filesystem::path& folder) const {
    std::filesystem::create_directories(folder);
    std::ofstream instruments(folder / "instruments.csv");
    instruments
        << "symbol,underlying,sector,kind,multiplier,price,scan_range,strike,expiry,volatility\n";
    for (const auto& [symbol, listed] : listed_) {
        const Contract& terms = listed.terms;
        constexpr std::array kinds{"stock", "future", "call", "put"};
        instruments << fmt::format("{},{},{},{},{},{},{},", symbol, listed.underlying,
                                   sectors_.at(listed.underlying), kinds.at(raw(terms.kind)),
                                   terms.multiplier, prices_.at(listed.underlying),
                                   terms.scan_range)
                    << (terms.is_option()
                            ? fmt::format("{},{},{}\n", terms.strike, date_text(listed.last_day),
                                          terms.volatility)
                            : ",,\n");
    }
    std::ofstream accounts(folder / "accounts.csv");
    std::ofstream positions(folder / "positions.csv");
    accounts << "account,desk,kind,equity\n";
    positions << "account,symbol,quantity\n";
    for (const auto& [name, book] : books_) {
        double equity = book.cash;
        for (const auto& [symbol, lots] : book.lots) {
            const Contract contract = today(symbol);
            equity += static_cast<double>(lots) * contract.multiplier *
                      model::value_of(contract, contract.opening_price);
            positions << fmt::format("{},{},{}\n", name, symbol, lots);
        }
        accounts << fmt::format("{},{},{},{:.6f}\n", name, book.account.desk,
                                book.account.kind == AccountKind::house ? "house" : "client",
                                equity);
    }
}

}  // namespace headroom::operate
