// The rows of client terms that one shard has, and the rule by which they bind an order.
//
// Of the file's rows that cover an order, each term comes from the most specific that gives it. One
// row may be more specific in its owner and another in its reach, and then the stricter holds. The
// other layers are maximums on top of that.
//
// Rows are kept in pages of owners. A page never changes once it is made, so a copy of the book is
// cheap, another thread may read it, and only new pages need to be sent.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "protocol/client_terms.h"

namespace headroom {

class TermsBook {
public:
    static constexpr std::uint32_t owners_per_page = 128;

    struct Stamp {
        std::uint64_t page = 0;
        std::uint64_t version = 0;
        std::uint64_t rows = 0;
    };
    // Whole pages. `desks` are all that the book has.
    struct News {
        std::vector<Stamp> pages;
        TermsList list;
    };

    // The instrument must have a place in the reference, and so must the account.
    [[nodiscard]] ClientTerms terms_of(const Reference& reference, AccountId account,
                                       InstrumentId instrument = any_instrument) const;
    [[nodiscard]] std::span<const TermsRow> rows_of(Scope scope, std::uint32_t owner) const;
    [[nodiscard]] const std::vector<std::string>& desks() const { return desks_; }
    // Whether any row has one of the terms with these bits.
    [[nodiscard]] bool has_any(std::uint32_t bits = UINT32_MAX) const {
        return (given_ & bits) != 0;
    }
    [[nodiscard]] Until first_end() const { return first_end_; }

    // It grows with every change.
    [[nodiscard]] std::uint64_t version() const { return version_; }
    // Nothing that bears on the account has changed after this one.
    [[nodiscard]] std::uint64_t version_of(AccountId account) const;
    [[nodiscard]] std::uint64_t version_of_desks() const;
    [[nodiscard]] News since(std::uint64_t version) const;
    // False if it is malformed.
    [[nodiscard]] bool take(const News& news);
    // Adds about so many of the rows that are `wanted`. Gives the page to go on from, or zero.
    std::uint32_t list(std::uint32_t number, std::size_t rows_max,
                       const std::function<bool(const TermsKey&)>& wanted,
                       std::vector<TermsRow>& rows) const;
    // The first so many that are timed or not of the file, and the firm's few for single names.
    [[nodiscard]] TermsList by_hand(std::size_t rows_max) const;
    // What would turn an earlier copy into this one, ascending.
    [[nodiscard]] std::vector<TermsRow> changes_from(const TermsBook& earlier) const;

    std::uint32_t number_desk(const std::string& name);
    // A value wins over earlier ones while it lasts, and replaces those that can't outlast it.
    void change(const TermsRow& change);
    void replace_file(std::vector<TermsRow> rows);
    // The `accounts` have only these rows from now on. Both are ascending.
    void replace_accounts(std::span<const AccountId> accounts, std::span<const TermsRow> rows);
    // `edit` may change a row's values or instrument. One that is left with no value goes.
    void edit_rows(const std::function<bool(const TermsKey&)>& which,
                   const std::function<void(TermsRow&)>& edit);
    // Some accounts have moved, so the desks' rows bind others now.
    void on_desks_changed();

private:
    struct Page {
        std::uint64_t version = 0;
        std::uint32_t given = 0;
        bool is_all_file = true;
        Until first_end = Until::changed;
        std::vector<TermsRow> rows;
        std::array<std::uint32_t, owners_per_page + 1> starts{};
    };

    [[nodiscard]] const Page& page(std::size_t number) const;
    void put(std::size_t number, std::vector<TermsRow> rows, std::uint64_t version);
    void put_if_changed(std::size_t number, std::vector<TermsRow> rows);
    void sum_up();

    // The first has the firm's rows and the second all desks'.
    std::vector<std::shared_ptr<const Page>> pages_;
    std::vector<std::string> desks_;
    std::map<std::string, std::uint32_t, std::less<>> desk_numbers_;
    std::uint64_t version_ = 0;
    std::uint32_t given_ = 0;
    Until first_end_ = Until::changed;
};

}  // namespace headroom
