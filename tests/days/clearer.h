// A clearer's books, kept by symbol from what the exchanges traded and what was announced. They
// share no code with the ledger or with the commands' plans, only the risk model.
#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "protocol/reference.h"

namespace headroom::operate {

using Lots = std::map<std::string, Quantity>;

class Clearer {
public:
    struct Book {
        Account account;
        double cash = 0;
        Lots lots;
    };
    // An underlying's price, by its symbol.
    using Prices = std::map<std::string, double>;

    // It takes over the stocks and the accounts.
    Clearer(const Reference& firm, Date today);

    // With `last_day`, an option.
    void list(const std::string& symbol, const std::string& underlying, const Contract& terms,
              Date last_day = Date::unknown);
    void open(Account account);
    void trade(const std::string& account, const std::string& symbol, Quantity lots, double price);
    void split(const std::string& stock, int after, int before);
    // Exercises and assigns what has expired, and forgets it.
    void start_day(Date date);
    Contract& terms(const std::string& symbol) { return listed_.at(symbol).terms; }

    [[nodiscard]] const std::map<std::string, Book>& books() const { return books_; }
    [[nodiscard]] const Prices& prices() const { return prices_; }
    [[nodiscard]] const std::string& underlying_of(const std::string& symbol) const {
        return listed_.at(symbol).underlying;
    }
    // `ids` only picks each underlying's scenarios.
    [[nodiscard]] double limit(const Book& book, const Prices& prices, const Reference& ids) const;
    void write_files(const std::filesystem::path& folder) const;

private:
    struct Listed {
        std::string underlying;
        Contract terms;
        Date last_day = Date::unknown;
    };

    [[nodiscard]] Contract today(const std::string& symbol) const;

    Date today_;
    std::map<std::string, Listed> listed_;
    std::map<std::string, std::string> sectors_;
    Prices prices_;
    std::map<std::string, Book> books_;
};

}  // namespace headroom::operate
