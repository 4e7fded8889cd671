// A night from files to books, with no cluster.
#pragma once

#include "csv/folder.h"
#include "ledger/books/books.h"
#include "ledger/checkpoint.h"
#include "model/run.h"
#include "operate/instalments.h"
#include "operate/request.h"
#include "operate/settled.h"
#include "operate/statement.h"
#include "publish/inbox.h"
#include "support/results.h"

namespace headroom::operate {

using support::must;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

inline const std::string acme = "ACME,,tech,stock,1,100,0.12\n";
inline const Date friday = parse_date("2027-03-19").value_or(Date{});
inline const Date monday = friday + 3;

inline Recent recent_changes(std::span<const Command* const> heads, const Reference& reference) {
    Recent recent;
    for (const Command* head : heads) recent.note(*head, reference);
    return recent;
}

struct Files {
    std::string instruments = acme;
    std::string accounts = "A,d,client,100000\n";
    std::string positions = "A,ACME,1000\n";
    std::string as_of;
    std::string expiry_column = "expiry";
    std::string last_column = "former_symbol";
};

class Night : public csv::FolderTest {
protected:
    csv::Statement read(const Files& files, Date day) {
        put("instruments.csv", "symbol,underlying,sector,kind,multiplier,price,scan_range,strike," +
                                   files.expiry_column +
                                   ",volatility,"
                                   "settlement,root,deliverable," +
                                   files.last_column + "\n" + padded(files.instruments, 13));
        put("accounts.csv",
            "account,desk,kind,equity,former_account\n" + padded(files.accounts, 4));
        put("positions.csv",
            "account,symbol,quantity,as_of\n" + padded(files.positions, 3, files.as_of));
        return must(csv::read_statement(folder_, day));
    }
    static std::string padded(const std::string& rows, std::size_t commas,
                              const std::string& last = {}) {
        std::istringstream lines(rows);
        std::string text;
        for (std::string line; std::getline(lines, line);) {
            line.append(commas - std::ranges::count(line, ','), ',');
            text += fmt::format("{}{}\n", line, last);
        }
        return text;
    }

    void found(const Files& files, Date date = friday) {
        founding_ = read(files, friday).firm;
        founding_.set_date(date);
        last_load_ = {};
        books_ = new_books();
        for (std::uint32_t id = 0; id < founding_.accounts().size(); ++id) {
            const Account& account = founding_.accounts()[id];
            books_->apply(records::AccountOpened{
                AccountId{id}, model::opening_cash(founding_, account), account.positions});
        }
        books_->apply(Command{.kind = CommandKind::close_day});
        feed_ = {.prices_fresh = 1, .prices = founding_.opening_prices()};
    }
    std::unique_ptr<ledger::Books> new_books() {
        return std::make_unique<ledger::Books>(Settings{.topology = {.shards = 1}}, 0, founding_);
    }

    std::vector<AccountDetail> details() {
        std::vector<AccountDetail> details;
        for (std::uint32_t id = 0; id < books_->size(); ++id) {
            const ledger::AccountBook& book = books_->account(AccountId{id});
            details.push_back({.row = {.account = AccountId{id},
                                       .cash = book.cash,
                                       .cap = book.cap,
                                       .closed = book.closed,
                                       .is_dvp = dvp_.contains(AccountId{id})},
                               .positions = book.positions()});
            const auto& nights = books_->standing().nights;
            if (nights.contains(AccountId{id})) details.back().night = nights.at(AccountId{id});
        }
        return details;
    }

    Plan plan_of(const Files& files, Date day = monday) {
        const std::vector<AccountDetail> books = details();
        feed_.outlived = books_->noted_figures().live_stocks();
        const std::int32_t days = ours().date() == Date::unknown ? 1 : day - ours().date();
        Plan plan{.revision = {ours().extent(), ours().edition(), 1,
                               static_cast<std::uint32_t>(days), day},
                  .own_days = std::exchange(own_days_, {})};
        const Market market(ours(), feed_);
        const bool is_dated = books_->standing().turnover.day_is_dated != 0;
        Firm firm{ours(), books, market, split_, killed_, has_own_feed_, is_dated, renamed_};
        firm.controlled_desks = controlled_;
        firm.ruled = ruled_;
        firm.barred = barred_;
        firm.ruled_accounts = ruled_accounts_;
        firm.traded_since = traded_since_;
        firm.had_undated_load = founding_.date() == Date::unknown;
        if (is_dated)
            firm.night_days =
                recent_changes(std::array{&std::as_const(last_load_)}, ours()).night_days;
        firm.files = digest_of(files.instruments + files.accounts + files.positions);
        if (const Recent& kept = books_->standing().recent; !kept.unfinished.empty())
            firm.take(kept);
        for (const InstrumentId id : expired_before_dividends(ours())) {
            if (is_dated && books_->final_prices().contains(id))
                firm.closes_with_dividends[ours().contract(id).underlying] =
                    books_->final_prices().at(id);
        }
        must(plan_load(plan, firm, read(files, day)));
        last_load_ = {.kind = CommandKind::revise,
                      .flag = plan.night_days,
                      .target = plan.stated_positions,
                      .desk = "load the start of " + date_text(day),
                      .amount = firm.files};
        return plan;
    }

    // It is applied even against objections.
    Plan load(const Files& files, Date day = monday) {
        Plan plan = plan_of(files, day);
        const Buffer by_instalments = gist_of(with_instalments(*books_, plan.revision));
        books_->apply(Command{.kind = CommandKind::revise, .revision = {plan.revision}});
        EXPECT_EQ(by_instalments, gist_of(*books_));
        return plan;
    }

    // As a large firm's load goes, but with each contract and account in a part of its own.
    static ledger::Books with_instalments(ledger::Books books, Revision first) {
        std::vector<Revision> parts = must(take_instalments(first, books.reference(), 1));
        parts.insert(parts.begin(), first);
        for (const Revision& part : parts)
            books.apply(Command{.kind = CommandKind::revise, .revision = {part}});
        return books;
    }
    static Buffer gist_of(const ledger::Books& books) {
        Buffer bytes = wire::encode(books.standing().closes);
        for (const InstrumentId id : books.reference().ids_beyond({}))
            wire::put(bytes, books.reference().contract(id));
        for (std::uint32_t id = 0; id < books.size(); ++id) {
            const ledger::AccountBook& book = books.account(AccountId{id});
            wire::put(bytes, std::pair{book.cash, book.positions()});
            wire::put(bytes, books.is_outdated(AccountId{id}));
        }
        return bytes;
    }

    void trade_a_day() {
        books_->apply(Command{.kind = CommandKind::open_day});
        books_->apply(Command{.kind = CommandKind::close_day});
    }

    const Reference& ours() { return books_->reference(); }
    InstrumentId id_of(const std::string& symbol) {
        return ours().find_instrument(symbol).value_or(InstrumentId{UINT32_MAX});
    }
    Quantity lots(const std::string& symbol) {
        return books_->account({}).position_in(id_of(symbol));
    }
    double cash() { return to_double(books_->account({}).cash); }

    Reference founding_;
    std::unique_ptr<ledger::Books> books_;
    ShardView feed_;
    std::vector<std::string> split_;
    std::set<AccountId> dvp_;
    std::set<std::string> killed_;
    std::set<std::string> controlled_;
    std::set<InstrumentId> ruled_;
    std::set<InstrumentId> barred_;
    std::set<AccountId> ruled_accounts_;
    std::map<std::string, std::string> renamed_;
    std::vector<LoadedFiles> traded_since_;
    std::map<InstrumentId, std::uint32_t> own_days_;
    Command last_load_;
    bool has_own_feed_ = true;
};

}  // namespace headroom::operate
