#include "operate/statement.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "client/names.h"
#include "csv/dates.h"
#include "model/implied.h"
#include "model/run.h"
#include "operate/former_names.h"
#include "operate/lost_rows.h"
#include "operate/matching.h"
#include "operate/morning.h"
#include "operate/repricing.h"
#include "operate/request.h"

namespace headroom::operate {
namespace {

// An equity goes through a file in whole millionths, and its positions' value through a double.
constexpr Money cash_noise{2};
// From a Thursday, over Easter.
constexpr std::int32_t night_days_max = 5;
constexpr double days_per_week = 7;

std::int32_t days_since_a_weekday(Date day) { return next_weekday(day + -3) == day ? 3 : 1; }

// The night's first load has moved the date on, and the books don't keep the one before. Neither
// does an earlier release's load, or a cluster's first.
std::int32_t days_since_last_day(const Plan& plan, const Firm& firm) {
    const Date day = plan.revision.date;
    if (firm.reference.date() == Date::unknown) return night_days_max;
    const std::int32_t step = day - firm.reference.date();
    if (!firm.day_is_dated) return step != 0 ? step : night_days_max;
    return step +
           (firm.night_days != 0 ? firm.night_days : days_since_a_weekday(firm.reference.date()));
}

bool has_expired_tonight(const Firm& firm, const Contract& ours) {
    return firm.day_is_dated && ours.is_option() && ours.retired == 1 && ours.expiry_days == 0;
}

// Whether most of the options that we know seem to have gained these days, as they do in files
// that count `expiry_days` from the day that they were cut on.
bool counts_from_earlier(const Plan& plan, const Firm& firm, const csv::Statement& statement,
                         std::int32_t days) {
    const Reference& ours = firm.reference;
    std::ptrdiff_t votes = 0;
    for (const std::string& symbol : statement.with_bare_days) {
        const auto own = ours.find_instrument(symbol);
        const auto id = statement.firm.find_instrument(symbol);
        if (!own || !id) continue;
        const Contract& known = ours.contract(*own);
        const double stated = statement.firm.contract(*id).expiry_days;
        if (known.retired == 0) {
            votes += stated == known.expiry_days - plan.revision.days + days ? 1 : -1;
        } else if (has_expired_tonight(firm, known) && stated < days) {
            ++votes;
        }
    }
    return votes > 0;
}

// Nothing may expire on a guess before the next weekend, which shows the doubt again.
void doubt_days(Plan& plan, const csv::Statement& statement, std::int32_t days) {
    const auto ends_soon = [&](const std::string& symbol) {
        const auto id = statement.firm.find_instrument(symbol);
        return id && statement.firm.contract(*id).expiry_days < days + days_per_week;
    };
    if (std::ranges::none_of(statement.with_bare_days, ends_soon)) return;
    plan.objections.push_back(fmt::format(
        "expiry_days: they would count from {}, but may be from an earlier day; give the files a "
        "business_date column",
        date_text(plan.revision.date + -days)));
}

// How many days before the load's date its bare `expiry_days` count from.
std::int32_t days_uncounted(Plan& plan, const Firm& firm, const csv::Statement& statement) {
    const auto fits = [&](std::int32_t days) {
        return days > 0 && counts_from_earlier(plan, firm, statement, days);
    };
    const auto step = static_cast<std::int32_t>(plan.revision.days);
    if (firm.reference.date() == Date::unknown) {
        // They are the last close's, or those of a first day that the cluster was founded for.
        if (fits(step)) doubt_days(plan, statement, 0);
        return 0;
    }
    // The day of that night's earlier load may have been a business day, though never opened.
    const std::int32_t night = days_since_last_day(plan, firm);
    for (const std::int32_t days : {night, step}) {
        if (fits(days)) return days;
    }
    if (!fits(night - 1)) return 0;
    // They were cut on a Saturday, or the books have had a day too many since their first load.
    if (firm.had_undated_load) doubt_days(plan, statement, night - 1);
    return night - 1;
}

Result<csv::Statement> with_days_passed(csv::Statement statement, std::uint32_t days) {
    Revision ageing{statement.firm.extent(), statement.firm.edition()};
    for (const InstrumentId id : statement.firm.ids_beyond({})) {
        const auto& [symbol, sector, contract] = statement.firm.instrument(id);
        if (statement.with_bare_days.contains(symbol))
            ageing.contracts.push_back({.instrument = id, .contract = aged(contract, days)});
    }
    return revise(statement.firm, ageing).map([&](Reference firm) {
        statement.firm = std::move(firm);
        return std::move(statement);
    });
}

class Load {
public:
    Load(Plan& plan, const Firm& firm, const csv::Statement& statement,
         std::map<AccountId, std::string> new_names)
        : plan_(plan),
          firm_(firm),
          ours_(firm.reference),
          statement_(statement),
          stated_(statement.firm),
          ids_(match_instruments(firm, statement, plan)),
          listed_(ours_),
          new_names_(std::move(new_names)) {
        for (const Account& account : ours_.accounts()) desks_.insert(account.desk);
        for (const Account& account : stated_.accounts()) {
            for (const Position& each : account.positions) held_.insert(each.instrument);
        }
    }

    Result<> plan() && {
        check_dates();
        check_expiries_stand();
        check_held_fills(plan_, ours_, firm_.books);
        auto after = rename().and_then([&] { return load_instruments(); }).and_then([&] {
            follow_scan_ranges();
            for (const auto& own : ids_) {
                if (own) plan_.own_days.erase(*own);
            }
            age_by_own_days(plan_, ours_);
            return revise(ours_, plan_.revision);
        });
        if (!after) return tl::unexpected(after.error());
        std::vector<AccountDetail> books(firm_.books.begin(), firm_.books.end());
        for (const Account& account : stated_.accounts()) {
            if (auto done = load_account(account, *after, books); !done) return done;
        }
        for (const Account& known : ours_.accounts()) {
            if (stated_.find_account(known.name)) continue;
            plan_.differences.push_back(left_out_line(known.name));
        }
        check_new_accounts(plan_, firm_, statement_);
        check_day_is_new();
        check_files_are_new();
        if (!firm_.resumes) check_positions_are_whole(plan_, firm_, statement_, *after);
        std::vector<Price> prices = after->opening_prices();
        std::ranges::copy(firm_.market.believed, prices.begin());
        std::vector<Price> closes = prices;
        std::ranges::copy(firm_.market.at_close(), closes.begin());
        Market unstated = firm_.market;
        std::map<InstrumentId, Price> dividends;
        for (const InstrumentId id : stated_.ids_beyond({})) {
            const auto own = ids_[index_of(id)];
            if (!own) continue;
            prices[index_of(*own)] = closes[index_of(*own)] = stated_.contract(id).opening_price;
            unstated.doubted_closes.erase(*own);
            unstated.jumped_closes.erase(*own);
            unstated.unseen_closes.erase(*own);
            unstated.before_closes.erase(*own);
            const auto dividend = statement_.dividends.find(stated_.instrument(id).symbol);
            if (dividend != statement_.dividends.end()) dividends[*own] = dividend->second;
        }
        for (const AccountDetail& book : books) {
            if (auto known = check_ending_closes(book.positions, ours_, *after, unstated); !known)
                return known;
        }
        for (const auto& [id, close] : firm_.closes_with_dividends) {
            if (after->contract(id).superseded_price() != Price{})
                plan_.closes_with_dividends[id] = close;
        }
        const ExpiringByStock expiring = list_expiring(*after, books);
        const Loaded loaded{*after, books, prices, stated_, left_out_options_, expiring, dividends};
        if (auto done = reprice(plan_, firm_, loaded); !done) return done;
        keep_superseded_prices(plan_.revision, ours_, firm_.market.outlived);
        for (const auto& [id, close] : plan_.closes_with_dividends) closes[index_of(id)] = close;
        pay_for_expiries(*after, expiring);
        settle(*after, books, closes);
        check_settlement_times(plan_, {ours_, books, firm_.market}, *after);
        return check_settlements(plan_, ours_, unstated);
    }

private:
    // It is of the day that it starts, or of the last one.
    void check_dates() {
        const Date day = stated_.date();
        const std::int32_t age_max = days_since_last_day(plan_, firm_);
        const auto fits = [&](Date date) { return day - date >= 0 && day - date <= age_max; };
        for (const std::string& text : statement_.dates) {
            if (std::ranges::any_of(csv::readings_of(text), fits)) continue;
            plan_.objections.push_back(
                fmt::format("the files are dated '{}', which is not the night before {}", text,
                            date_text(day)));
        }
    }

    // The files' positions would take back what its exercise has delivered.
    void check_expiries_stand() {
        for (const InstrumentId id : stated_.ids_beyond({})) {
            if (!held_.contains(id)) continue;
            const std::string& symbol = stated_.instrument(id).symbol;
            const auto own = ours_.find_instrument(symbol);
            if (!own || stated_.contract(id).retired != 0 ||
                !has_expired_tonight(firm_, ours_.contract(*own))) {
                continue;
            }
            plan_.objections.push_back(
                fmt::format("{}: it has expired tonight, but in the files it still trades; is "
                            "their expiry right?",
                            symbol));
        }
    }

    // Nothing remembers what a whole day has booked, as check_night() does for the night.
    void check_day_is_new() {
        if (firm_.day_is_dated || plan_.revision.days != 0 || plan_.revision.adjustments.empty())
            return;
        plan_.objections.push_back(fmt::format(
            "{} has been opened already, and files for its start would wipe out what it has booked",
            date_text(stated_.date())));
    }

    // Last night's files may have no date, or one that fits tonight too, and they change no equity.
    void check_files_are_new() {
        for (const Account& account : stated_.accounts()) {
            for (const auto& [id, padding, lots] : account.positions) {
                const std::string& symbol = stated_.instrument(id).symbol;
                plan_.stated_positions += static_cast<std::uint32_t>(
                    digest_of(fmt::format("{},{},{}", account.name, symbol, lots)).micros);
            }
        }
        plan_.stated_positions |= 1;  // The loads of earlier releases have zero.
        const std::vector<Adjustment>& changes = plan_.revision.adjustments;
        const bool moves_lots = std::ranges::any_of(
            changes, [](const Adjustment& each) { return !each.positions.empty(); });
        const auto is_the_same = [&](const LoadedFiles& old) {
            return old.whole == firm_.files ||
                   (moves_lots && old.positions == plan_.stated_positions);
        };
        if (changes.empty() || std::ranges::none_of(firm_.traded_since, is_the_same)) return;
        plan_.objections.emplace_back(
            "the files have the very positions of an earlier night's load, and would wipe out what "
            "has been booked since; have tonight's arrived?");
    }

    // One that the statement leaves out may have a symbol that it gives to another.
    Result<> rename() {
        std::vector<bool> is_matched(ours_.extent().instruments);
        for (const auto& own : ids_) {
            if (own) is_matched[index_of(*own)] = true;
        }
        for (const InstrumentId id : stated_.ids_beyond({})) {
            const auto own = ids_[index_of(id)];
            const auto& [symbol, sector, contract] = stated_.instrument(id);
            if (const auto holder = ours_.find_instrument(symbol);
                holder && !is_matched[index_of(*holder)]) {
                label(*holder, fmt::format("{:.50}~{}", symbol, raw(*holder)),
                      ours_.instrument(*holder).sector);
            }
            if (!own) continue;
            const Contract& known = ours_.contract(*own);
            if (!contract.is_option() || contract.has_own_root ||
                (known.has_own_root && statement_.with_root.contains(symbol))) {
                label(*own, symbol, sector);
            } else if (needs_root(contract, known)) {
                const auto [root, is_new] = roots_.try_emplace(known.underlying);
                if (is_new) root->second = unused_root(ours_, known.underlying);
                label(*own, symbol, root->second);
            } else {
                label(*own, symbol, ours_.instrument(*own).sector);
            }
        }
        for (const auto& [id, symbol, sector] : plan_.revision.labels) {
            if (auto done = listed_.relabel(id, symbol, sector); !done) return done;
        }
        return {};
    }

    // Under its old root, a venue would take it for the standard contract with the same strike.
    static bool needs_root(const Contract& stated, const Contract& known) {
        return known.is_option() && !known.has_own_root && stated.multiplier != known.multiplier;
    }

    void label(InstrumentId id, const std::string& symbol, const std::string& sector) {
        const Instrument& last = ours_.instrument(id);
        if (symbol != last.symbol) {
            plan_.differences.push_back(fmt::format("{}: is now {}", last.symbol, symbol));
            check_rename(last, symbol);
        }
        if (sector != last.sector) {
            plan_.differences.push_back(fmt::format(
                "{}: {} {}", symbol, last.contract.is_option() ? "root" : "sector", sector));
        }
        if (symbol != last.symbol || sector != last.sector)
            plan_.revision.labels.push_back({id, symbol, sector});
    }

    // The feed would go on with the symbol that is lost. What a load has renamed, nothing
    // remembers.
    void check_rename(const Instrument& last, const std::string& symbol) {
        const auto found = firm_.renamed.find(symbol);
        const bool undoes = found != firm_.renamed.end() && found->second == last.symbol;
        if (!undoes && (!firm_.day_is_dated || last.contract.is_option())) return;
        plan_.objections.push_back(
            fmt::format("{}: the files call it {}; were they cut before it was renamed? If that is "
                        "another instrument, list both",
                        last.symbol, symbol));
    }

    // Files written for earlier releases may repeat the underlying's price in an option's row.
    [[nodiscard]] std::optional<Price> mark_of(InstrumentId id) const {
        const auto found = statement_.marks.find(stated_.instrument(id).symbol);
        if (found == statement_.marks.end() ||
            found->second == stated_.contract(id).opening_price) {
            return std::nullopt;
        }
        return found->second;
    }

    // Only what is held, or a large firm's marks would not fit in one command.
    void take_mark(InstrumentId id, Contract& option) const {
        const auto mark = mark_of(id);
        if (!mark || !held_.contains(id) || option.retired != 0) return;
        option.volatility = model::volatility_at_mark(option, option.opening_price, *mark);
    }

    Result<> load_instruments() {
        for (const InstrumentId id : stated_.ids_beyond({})) {
            Instrument instrument = stated_.instrument(id);
            Contract& contract = instrument.contract = stated_.contract(id);
            contract.underlying = ids_[index_of(contract.underlying)].value_or(InstrumentId{});
            if (const auto own = ids_[index_of(id)]) {
                if (auto done = restate(id, *own, contract); !done) return done;
            } else if (!contract.is_option() || contract.retired == 0 || held_.contains(id)) {
                take_mark(id, contract);
                if (const auto former = ours_.find_instrument(instrument.symbol))
                    supersede_last_month(instrument.symbol, *former, contract);
                const auto added = listed_.add(instrument);
                if (!added) return tl::unexpected(added.error());
                ids_[index_of(id)] = *added;
                const bool waits = firm_.has_own_feed && awaits_first_price(contract);
                if (waits) plan_.revision.awaited.push_back(AwaitedPrice::first_of(*added));
                plan_.differences.push_back(
                    instrument.symbol +
                    (waits ? ": new; it and its holders wait for the feed's price" : ": new"));
                plan_.revision.instruments.push_back(std::move(instrument));
            }
        }
        return {};
    }

    // What the feed's source still gives, where an earlier load has put a price in its place.
    [[nodiscard]] std::optional<Price> repeated_close(InstrumentId own) const {
        const Price superseded = ours_.contract(own).superseded_price();
        if (superseded == Price{} || firm_.market.outlived.contains(own)) return std::nullopt;
        return superseded;
    }

    // Files that are sent again still have the dividend, unless they take the fall back.
    [[nodiscard]] bool still_supersedes(InstrumentId own, const Contract& stated) const {
        const Contract& known = ours_.contract(own);
        const Price price = stated.opening_price;
        if (!firm_.day_is_dated && !repeated_close(own)) return false;
        if (stated.kind == InstrumentKind::future) return price != known.superseded_price();
        return price > Price{} && price < known.superseded_price() &&
               (!firm_.day_is_dated || is_near(price, known.opening_price));
    }

    // The feed repeats a symbol's close until there is a trade, but that was another month's.
    void supersede_last_month(const std::string& symbol, InstrumentId former, Contract& next) {
        const Price close =
            repeated_close(former).value_or(firm_.market.at_close()[index_of(former)]);
        if (!firm_.has_own_feed || next.kind != InstrumentKind::future ||
            ours_.contract(former).kind != next.kind || close == next.opening_price) {
            return;
        }
        next.strike = to_double(close);
        plan_.differences.push_back(
            fmt::format("{}: it is another month, so {} counts in place of the feed's {}", symbol,
                        to_double(next.opening_price), next.strike));
    }

    // A clearer lists only the options that are held. The others follow as in `risk-terms`.
    void follow_scan_ranges() {
        std::map<InstrumentId, double> ranges;
        for (const InstrumentId id : stated_.ids_beyond({})) {
            if (const auto own = ids_[index_of(id)]) ranges[*own] = stated_.contract(id).scan_range;
        }
        for (const InstrumentId id : ours_.ids_beyond({})) {
            const Contract before = aged(ours_.contract(id), plan_.revision.days);
            if (!before.is_option() || before.retired != 0 || ranges.contains(id)) continue;
            left_out_options_.push_back(id);
            const auto range = ranges.find(before.underlying);
            if (range == ranges.end() || range->second == before.scan_range ||
                before.scan_range != ours_.contract(before.underlying).scan_range) {
                continue;
            }
            Contract after = before;
            after.scan_range = range->second;
            change_contract(plan_, listed_.instrument(id).symbol, id, before, after);
        }
    }

    // Of one that expires with this load. Its positions and its underlying's price are the files'.
    void take_last_terms(const std::string& symbol, InstrumentId own, const Contract& before,
                         const Contract& stated) {
        if (ours_.contract(own).retired != 0) return;
        Contract next = before;
        next.multiplier = stated.multiplier;
        if (before.is_option()) next.strike = stated.strike;
        if (statement_.with_settlement.contains(symbol)) next.pays_cash = stated.pays_cash;
        if (statement_.with_deliverable.contains(symbol) || next.multiplier != before.multiplier) {
            next.part_over = stated.part_over;
            next.part_under = stated.part_under;
            next.has_own_root |= stated.has_own_root;
        }
        if (stated.settles_at_open != stated.settles_at_close) {
            next.settles_at_open = stated.settles_at_open;
            next.settles_at_close = stated.settles_at_close;
        }
        change_contract(plan_, listed_.instrument(own).symbol, own, before, next);
    }

    Result<> restate(InstrumentId id, InstrumentId own, Contract contract) {
        const std::string& symbol = stated_.instrument(id).symbol;
        const Contract before = aged(ours_.contract(own), plan_.revision.days);
        // The underlying's symbol may have passed to a later month.
        if (contract.kind == before.kind && contract.retired != 0 && before.retired != 0) {
            take_last_terms(symbol, own, before, contract);
            return {};
        }
        if (contract.kind != before.kind || contract.underlying != before.underlying) {
            return failure("the kind and underlying of '{}' can't change", symbol);
        }
        if (!contract.is_option() && !contract.has_last_day && before.has_last_day) {
            contract.has_last_day = true;
            contract.expiry_days = before.expiry_days;
            contract.retired = before.retired;
        }
        if (contract.retired != 0 && before.retired != 0) return {};
        if (ours_.contract(before.underlying).retired != 0) {
            return failure("'{}' is delisted; leave it out, or list it under a new symbol", symbol);
        }
        if (contract.exchange_number != 0 && contract.exchange_number != before.exchange_number) {
            return failure("the exchange_node of '{}' can't change", symbol);
        }
        contract.exchange_number = before.exchange_number;
        contract.sector = before.sector;
        if (!contract.settles_at_open && !contract.settles_at_close) {
            contract.settles_at_open = before.settles_at_open;
            contract.settles_at_close = before.settles_at_close;
        }
        if (!contract.named_month() && !is_later_month(before, contract))
            contract.month_number = before.month_number;
        if (!statement_.with_settlement.contains(symbol)) contract.pays_cash = before.pays_cash;
        if (!statement_.with_tick.contains(symbol)) contract.tick = before.tick;
        if (!statement_.with_collar.contains(symbol)) contract.market_collar = before.market_collar;
        if (contract.is_option()) {
            if (!statement_.with_root.contains(symbol))
                contract.has_own_root |= before.has_own_root;
            contract.has_own_root |= needs_root(contract, before);
            if (!statement_.with_deliverable.contains(symbol) &&
                contract.multiplier == before.multiplier) {
                contract.part_over = before.part_over;
                contract.part_under = before.part_under;
            }
            if (!statement_.with_carry.contains(symbol)) {
                contract.carry_rate = before.carry_rate;
                contract.carry_yield = before.carry_yield;
            }
            take_mark(id, contract);
            if (held_.contains(id)) displace_feeds_volatility(firm_.market, own, before, contract);
            contract.opening_price = before.opening_price;
        } else {
            contract.sector = listed_.number_sector(stated_.instrument(id).sector);
            if (contract.opening_price == before.opening_price) contract.strike = before.strike;
            if (still_supersedes(own, contract)) contract.strike = ours_.contract(own).strike;
            if (is_later_month(before, contract)) supersede_last_month(symbol, own, contract);
        }
        const std::size_t changes = plan_.revision.contracts.size();
        change_contract(plan_, symbol, own, before, contract);
        // The books take a price for the close only from a contract in the revision.
        const Market& market = firm_.market;
        if (plan_.revision.contracts.size() == changes && !contract.is_option() &&
            (market.closes[index_of(own)] != contract.opening_price ||
             market.unseen_closes.contains(own) || market.before_closes.contains(own))) {
            plan_.revision.contracts.push_back({.instrument = own, .contract = before});
        }
        return {};
    }

    // What a lot counts for in the files' equities, which are of their own business date.
    [[nodiscard]] double stated_value(InstrumentId id, const Contract& ours, Price price) const {
        Contract when_cut = ours;
        const auto days = statement_.days_when_cut.find(stated_.instrument(id).symbol);
        if (ours.is_option() && days != statement_.days_when_cut.end()) {
            when_cut.volatility = stated_.contract(id).volatility;
            when_cut.expiry_days = days->second;
            when_cut.retired = 0;
        }
        const auto mark = mark_of(id);
        // At the close of its last day, an option has no time left.
        if (!mark) return lot_value(when_cut.expiry_days > 0 ? when_cut : ours, price);
        // A snapshot's mark is the model's value, rounded.
        const double modelled = lot_value(when_cut, price);
        return price_near(modelled / ours.multiplier) == *mark && when_cut.expiry_days == 0
                   ? modelled
                   : ours.multiplier * to_double(*mark);
    }

    // Gives the account its positions by our ids. Its cash is its equity less the clearer's marks.
    Money translate(Account& account, const Reference& after) const {
        double beyond_model = 0;
        for (Position& each : account.positions) {
            const InstrumentId id = each.instrument;
            const Contract& stated = stated_.contract(each.instrument);
            each.instrument = ids_[index_of(each.instrument)].value_or(InstrumentId{});
            const Contract& contract = after.contract(each.instrument);
            // The files have no price for a month whose symbol has passed to a later one.
            const Market& market = firm_.market;
            const Price price = ids_[index_of(stated.underlying)] == contract.underlying
                                    ? stated.opening_price
                                    : market.at_close()[index_of(contract.underlying)];
            const double modelled =
                contract.multiplier * model::value_of(contract, contract.opening_price);
            const double value = stated_value(id, contract, price);
            beyond_model += static_cast<double>(each.quantity) * (value - modelled);
        }
        account.equity = account.equity - money_below(beyond_model);
        return model::opening_cash(after, account);
    }

    // Takes out what an earlier night has settled, as that night's price would settle it again.
    // Whatever the files value it at then counts as cash.
    std::vector<InstrumentId> take_settled(Account& account) const {
        std::vector<InstrumentId> settled;
        std::erase_if(account.positions, [&](const Position& each) {
            const auto own = ids_[index_of(each.instrument)];
            if (!own || !ours_.is_listed(*own) || stated_.contract(each.instrument).retired == 0)
                return false;
            const Contract& known = ours_.contract(*own);
            if (known.retired == 0 || awaits_settlement(known) ||
                (firm_.day_is_dated && known.retired == 1))
                return false;
            settled.push_back(*own);
            return true;
        });
        return settled;
    }

    void check_deliveries_stand(const std::string& name, std::span<const InstrumentId> settled,
                                const Adjustment& adjustment) {
        for (const InstrumentId id : settled) {
            const InstrumentId underlying = ours_.contract(id).underlying;
            if (std::ranges::count(adjustment.positions, underlying, &Position::instrument) == 0)
                continue;
            plan_.objections.push_back(fmt::format(
                "{}: the files still have {}, which was settled on an earlier night, and "
                "differ in {}",
                name, ours_.symbol(id), ours_.symbol(underlying)));
        }
    }

    // Leaves in `books` what the account will have.
    Result<> load_account(Account account, const Reference& after, std::span<AccountDetail> books) {
        const std::vector<InstrumentId> settled = take_settled(account);
        const Money cash = translate(account, after);
        const auto id = ours_.find_account(account.name);
        if (!id) {
            plan_.differences.push_back(account.name + ": new");
            plan_.revision.accounts.push_back(std::move(account));
            return {};
        }
        restate(*id, account);
        AccountDetail& book = books[raw(*id)];
        if (std::abs(book.row.cash.micros) >= cash_max.micros) {
            return failure("the cash of '{}' is too large to compare", account.name);
        }
        std::map<InstrumentId, std::pair<Quantity, Quantity>> lots;
        for (const Position& each : book.positions) lots[each.instrument].first = each.quantity;
        for (const Position& each : account.positions) lots[each.instrument].second = each.quantity;
        Adjustment adjustment{.account = *id};
        if (std::abs((cash - book.row.cash).micros) > cash_noise.micros) {
            adjustment.cash = cash - book.row.cash;
            plan_.differences.push_back(fmt::format("{}: cash {} -> {}", account.name,
                                                    client::decimal_of(book.row.cash.micros),
                                                    client::decimal_of(cash.micros)));
        }
        for (const auto& [instrument, both] : lots) {
            if (both.first == both.second) continue;
            adjustment.positions.push_back({instrument, 0, both.second - both.first});
            plan_.differences.push_back(fmt::format("{}: {} {} -> {}", account.name,
                                                    after.instrument(instrument).symbol, both.first,
                                                    both.second));
        }
        check_night(account.name, book.night, adjustment, after);
        check_deliveries_stand(account.name, settled, adjustment);
        book.row.cash = cash;
        book.positions = std::move(account.positions);
        std::ranges::sort(book.positions, {}, &Position::instrument);
        if (adjustment.cash != Money{} || !adjustment.positions.empty()) {
            plan_.revision.adjustments.push_back(std::move(adjustment));
        }
        return {};
    }

    // Only an operator can tell whether the files were cut before what has come since the close.
    void check_night(const std::string& name, const Night& night, const Adjustment& adjustment,
                     const Reference& after) {
        for (const auto& [id, padding, lots] : night.fills) {
            const bool differs =
                std::ranges::binary_search(adjustment.positions, id, {}, &Position::instrument);
            if (!after.is_listed(id) || !(differs || (lots == 0 && adjustment.cash != Money{})))
                continue;
            plan_.objections.push_back(fmt::format(
                "{}: fills for {:+} {} were booked since the close, and the files differ; they are "
                "wiped out unless the files have them",
                name, lots, after.instrument(id).symbol));
        }
    }

    void restate(AccountId id, const Account& account) {
        const Account& known = ours_.account(id);
        const bool cancels = statement_.with_cancel_on_deficit.contains(account.name)
                                 ? account.cancel_on_deficit
                                 : known.cancel_on_deficit;
        const auto renamed = new_names_.find(id);
        const std::string name = renamed != new_names_.end() ? renamed->second : "";
        if (name.empty() && account.desk == known.desk && account.kind == known.kind &&
            cancels == known.cancel_on_deficit) {
            return;
        }
        plan_.revision.restated.push_back({id, 0, account.desk, account.kind, cancels, name});
        if (!name.empty())
            plan_.differences.push_back(fmt::format("{}: is now {}", known.name, name));
        plan_.differences.push_back(fmt::format(
            "{}: desk {}, kind {}, cancel_on_deficit {}", account.name, account.desk,
            account.kind == AccountKind::house ? "house" : "client", cancels ? "yes" : "no"));
        if (firm_.killed_desks.contains(known.desk) && !firm_.killed_desks.contains(account.desk)) {
            plan_.objections.push_back(
                fmt::format("{}: it would leave the killed desk {}, and trade again", account.name,
                            known.desk));
        }
        // A desk that nobody has heard of may be the same one, spelt otherwise.
        if (firm_.controlled_desks.contains(known.desk) &&
            !firm_.controlled_desks.contains(account.desk) && !desks_.contains(account.desk)) {
            plan_.objections.push_back(
                fmt::format("{}: it would leave the controls of desk {} for the new desk {}",
                            account.name, known.desk, account.desk));
        }
    }

    [[nodiscard]] ExpiringByStock list_expiring(const Reference& after,
                                                std::span<const AccountDetail> books) const {
        std::map<InstrumentId, Price> marks;
        for (const InstrumentId id : held_) {
            const auto own = ids_[index_of(id)];
            if (!own || after.contract(*own).retired == 0) continue;
            if (const auto mark = mark_of(id)) marks[*own] = *mark;
        }
        ExpiringByStock all;
        const auto add = [&](AccountId account, std::span<const Position> positions) {
            for (const auto& [id, padding, lots] : positions) {
                Contract option = after.contract(id);
                if (!option.is_option() || option.retired == 0 || awaits_settlement(option))
                    continue;
                option.opening_price = after.contract(option.underlying).opening_price;
                Expiring& added =
                    all[option.underlying].emplace_back(Expiring{account, id, option, lots});
                added.is_stated = raw(account) >= books.size() ||
                                  stated_.find_account(ours_.account_name(account)).has_value();
                if (added.is_stated && marks.contains(id)) added.mark = marks.at(id);
            }
        };
        std::uint32_t next = 0;
        for (const AccountDetail& book : books) add(AccountId{next++}, book.positions);
        for (const Account& each : plan_.revision.accounts) add(AccountId{next++}, each.positions);
        return all;
    }

    void pay_for_expiries(const Reference& after, const ExpiringByStock& expiring) {
        std::map<AccountId, double> amounts;
        for (const auto& [stock, close] : plan_.closes_with_dividends) {
            if (!expiring.contains(stock)) continue;
            for (const Expiring& each : expiring.at(stock)) {
                amounts[each.account] += each.dividend_on_delivery(after.contract(stock), close) -
                                         each.mistaken_for_cash(close);
            }
        }
        for (const auto& [account, amount] : amounts) {
            const Money paid{std::llround(amount * 1e6)};
            if (paid == Money{}) continue;
            if (raw(account) >= firm_.books.size()) {
                plan_.revision.accounts[raw(account) - firm_.books.size()].equity += paid;
                continue;
            }
            plan_.revision.adjustments.push_back({account, paid});
            plan_.differences.push_back(
                fmt::format("{}: cash {} for its options that expire before a dividend",
                            after.account_name(account), client::decimal_of(paid.micros)));
        }
    }

    // A statement that was cut before an expiry still holds the option.
    void settle(const Reference& after, std::span<const AccountDetail> books,
                std::span<const Price> prices) {
        std::set<InstrumentId> ended;
        const auto note_ended = [&](std::span<const Position> positions) {
            for (const Position& each : positions) {
                const Contract& held = after.contract(each.instrument);
                if (held.retired == 1 && !awaits_settlement(held)) ended.insert(held.underlying);
            }
        };
        for (const AccountDetail& book : books) note_ended(book.positions);
        // A new account is settled once it is open, at the price that the books note here.
        for (const Account& account : plan_.revision.accounts) note_ended(account.positions);
        expire(plan_, ours_, after, prices, std::move(ended));
        mark_split_settlements(plan_.revision, ours_, firm_.split_tonight);
    }

    Plan& plan_;
    const Firm& firm_;
    const Reference& ours_;
    const csv::Statement& statement_;
    const Reference& stated_;
    std::vector<std::optional<InstrumentId>> ids_;  // Ours, by the stated instrument's index.
    boost::unordered_flat_set<InstrumentId> held_;  // Stated ids.
    std::set<std::string> desks_;                   // Before the load.
    std::vector<InstrumentId> left_out_options_;    // That trade.
    Reference listed_;                              // Ours, with the new names and instruments.
    std::map<InstrumentId, std::string> roots_;     // For options that it adjusts, by underlying.
    std::map<AccountId, std::string> new_names_;    // The statement has our names for these.
};

}  // namespace

std::string left_out_line(const std::string& account) {
    return account + ": not in the files, and left as it is";
}

Result<> plan_load(Plan& plan, const Firm& firm, csv::Statement statement) {
    if (firm.resumes) {
        // Its first part has given the new names, and an old one may be another's by now.
        for (auto& [symbol, former] : statement.former_symbols) former = symbol;
        for (auto& [name, former] : statement.former_accounts) former = name;
    }
    const auto names = take_former_accounts(firm, statement);
    if (!names) return tl::unexpected(names.error());
    if (firm.reference.date() != Date::unknown) {
        plan.night_days =
            static_cast<std::uint8_t>(std::clamp(days_since_last_day(plan, firm), 0, UINT8_MAX));
    }
    const std::int32_t days = days_uncounted(plan, firm, statement);
    if (days == 0) return Load(plan, firm, statement, *names).plan();
    plan.differences.push_back("expiry_days: the files count them from " +
                               date_text(plan.revision.date + -days));
    return with_days_passed(std::move(statement), days).and_then([&](const csv::Statement& today) {
        return Load(plan, firm, today, *names).plan();
    });
}

}  // namespace headroom::operate
