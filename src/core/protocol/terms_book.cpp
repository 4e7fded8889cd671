#include "protocol/terms_book.h"

#include <numeric>

namespace headroom {
namespace {

using Rows = std::span<const TermsRow>;

constexpr std::size_t firm_page = 0;
constexpr std::size_t desks_page = 1;
constexpr std::size_t pages_max = 3 + firm_accounts_max / TermsBook::owners_per_page;

std::size_t page_of(Scope scope, std::uint32_t owner) {
    if (scope == Scope::account) return 2 + owner / TermsBook::owners_per_page;
    return scope == Scope::desk ? desks_page : firm_page;
}

bool is_before(const TermsRow& a, const TermsRow& b) { return a.key < b.key; }

bool is_of_file(const TermsKey& key) {
    return key.layer == Layer::file && key.until == Until::changed;
}

template <class Value>
Rows rows_with(Rows rows, Value TermsKey::*field, Value value) {
    const auto first = std::partition_point(
        rows.begin(), rows.end(), [&](const TermsRow& row) { return row.key.*field < value; });
    return {first, std::partition_point(first, rows.end(), [&](const TermsRow& row) {
                return row.key.*field == value;
            })};
}

void overlay(TermValues& values, const TermValues& over, std::int64_t least) {
    for (std::size_t each = 0; each < term_count; ++each) {
        if (over.all[each] >= least) values.all[each] = over.all[each];
    }
}

TermValues& values_at(std::vector<TermsRow>& rows, const TermsKey& key) {
    const TermsRow blank{key, TermValues::each(term::unset)};
    const auto row = std::lower_bound(rows.begin(), rows.end(), blank, is_before);
    return (row != rows.end() && row->key == key ? row : rows.insert(row, blank))->values;
}

// Takes the owners of one order in turn, from the account to the firm.
class Resolution {
public:
    Resolution(const Reference& reference, InstrumentId id) : reference_(reference), id_(id) {}

    void add_owner(Rows rows) {
        if (rows.empty()) return;
        own_reach_ = {};
        add(rows_with(rows, &TermsKey::instrument, any_instrument));
        if (id_ != any_instrument && rows.front().key.instrument != any_instrument) {
            add(rows_with(rows, &TermsKey::instrument, id_));
            if (subject().product != id_)
                add(rows_with(rows, &TermsKey::instrument, subject().product));
        }
        for (std::size_t each = 0; each < term_count; ++each) {
            if (own_reach_[each] <= reach_[each]) continue;
            reach_[each] = own_reach_[each];
            const Scope scope = rows.front().key.scope;
            const bool is_symbols = scope == Scope::firm && reach_[each] > raw(Reach::symbol);
            tighten(each, own_.all[each], is_symbols ? Scope::instrument : scope);
        }
    }

    ClientTerms terms;

private:
    struct Subject {
        InstrumentId product = any_instrument;
        TermsKind kind = TermsKind::stock;
    };

    // The contract is a miss in the cache, which most terms don't need.
    const Subject& subject() {
        if (subject_.product != any_instrument) return subject_;
        const Contract contract = reference_.contract(id_);
        subject_ = {contract.underlying,
                    contract.is_option() ? TermsKind::option : TermsKind{raw(contract.kind)}};
        return subject_;
    }

    bool covers(const TermsKey& key) {
        if (key.reach == Reach::symbol) return key.instrument == id_;
        if (key.reach == Reach::all || key.reach == Reach::product) return true;
        return id_ != any_instrument && key.kind == subject().kind;
    }

    void add(Rows rows) {
        for (auto row = rows.begin(); row != rows.end();) {
            const TermsKey key = row->key.untimed();
            TermValues values = row->values;
            while (++row != rows.end() && row->key.untimed() == key)
                overlay(values, row->values, 0);
            if (covers(key)) add(key, values);
        }
    }

    void add(const TermsKey& key, TermValues& values) {
        if (key.reach == Reach::symbol && values[Term::orders_per_s_max] >= 0)
            terms.symbol_rate = std::min(
                terms.symbol_rate, std::exchange(values[Term::orders_per_s_max], term::unset));
        const bool is_instruments = key.scope == Scope::firm && key.reach == Reach::symbol;
        for (std::size_t each = 0; each < term_count; ++each) {
            if (values.all[each] < 0) continue;
            if (key.layer != Layer::file) {
                tighten(each, values.all[each], is_instruments ? Scope::instrument : key.scope);
            } else if (raw(key.reach) >= own_reach_[each]) {
                own_reach_[each] = raw(key.reach) + 1;
                own_.all[each] = values.all[each];
            }
        }
    }

    void tighten(std::size_t each, std::int64_t value, Scope scope) {
        if (value >= terms.values.all[each]) return;
        terms.values.all[each] = value;
        terms.set_by[each] = scope;
    }

    const Reference& reference_;
    const InstrumentId id_;
    Subject subject_;
    // One more than the narrowest reach that has given each term: for any owner, and the present.
    std::array<std::uint8_t, term_count> reach_{};
    std::array<std::uint8_t, term_count> own_reach_{};
    TermValues own_;
};

void add_changes(Rows before, Rows after, std::vector<TermsRow>& changes) {
    constexpr TermValues none = TermValues::each(term::unset);
    while (!before.empty() || !after.empty()) {
        const bool was = !before.empty() && (after.empty() || !is_before(after[0], before[0]));
        const bool is = !after.empty() && (before.empty() || !is_before(before[0], after[0]));
        TermsRow change = is ? after[0] : TermsRow{before[0].key, none};
        const TermValues& old = was ? before[0].values : none;
        if (change.values != old) {
            for (std::size_t each = 0; each < term_count; ++each) {
                if (change.values.all[each] == old.all[each])
                    change.values.all[each] = term::unchanged;
            }
            changes.push_back(change);
        }
        before = before.subspan(was ? 1 : 0);
        after = after.subspan(is ? 1 : 0);
    }
}

}  // namespace

const TermsBook::Page& TermsBook::page(std::size_t number) const {
    static constinit const Page empty;
    return number < pages_.size() && pages_[number] ? *pages_[number] : empty;
}

Rows TermsBook::rows_of(Scope scope, std::uint32_t owner) const {
    const Page& own = page(page_of(scope, owner));
    if (scope == Scope::firm) return own.rows;
    if (scope == Scope::desk) return rows_with<std::uint32_t>(own.rows, &TermsKey::owner, owner);
    const std::size_t place = owner % owners_per_page;
    return Rows(own.rows).first(own.starts[place + 1]).subspan(own.starts[place]);
}

ClientTerms TermsBook::terms_of(const Reference& reference, AccountId account,
                                InstrumentId instrument) const {
    if (!has_any()) return {};
    Resolution resolution(reference, instrument);
    resolution.add_owner(rows_of(Scope::account, raw(account)));
    if (!page(desks_page).rows.empty()) {
        const auto desk = desk_numbers_.find(reference.desk_of(account));
        if (desk != desk_numbers_.end()) resolution.add_owner(rows_of(Scope::desk, desk->second));
    }
    resolution.add_owner(rows_of(Scope::firm, 0));
    if (std::int64_t& locates = resolution.terms.values[Term::locates];
        locates == 0 && instrument != any_instrument &&
        reference.contract(instrument).kind != InstrumentKind::stock) {
        locates = term::unlimited;
    }
    return resolution.terms;
}

std::uint64_t TermsBook::version_of(AccountId account) const {
    std::uint64_t latest = 0;
    for (const std::size_t number : {firm_page, desks_page, page_of(Scope::account, raw(account))})
        latest = std::max(latest, page(number).version);
    return latest;
}

std::uint64_t TermsBook::version_of_desks() const { return page(desks_page).version; }

TermsBook::News TermsBook::since(std::uint64_t version) const {
    News news{.list = {.desks = desks_}};
    std::size_t count = 0;
    for (std::size_t number = 0; number < pages_.size(); ++number) {
        const Page& each = page(number);
        if (each.version <= version) continue;
        news.pages.push_back({number, each.version, each.rows.size()});
        count += each.rows.size();
    }
    std::vector<TermsRow>& rows = news.list.rows;
    rows.reserve(count);
    for (const Stamp& each : news.pages)
        rows.insert(rows.end(), page(each.page).rows.begin(), page(each.page).rows.end());
    return news;
}

bool TermsBook::take(const News& news) {
    Rows rest = news.list.rows;
    for (const std::string& desk : news.list.desks) number_desk(desk);
    for (const auto& [number, version, count] : news.pages) {
        if (number >= pages_max || count > rest.size()) return false;
        const Rows own = rest.first(count);
        put(number, {own.begin(), own.end()}, version);
        rest = rest.subspan(count);
    }
    sum_up();
    return true;
}

std::uint32_t TermsBook::list(std::uint32_t number, std::size_t rows_max,
                              const std::function<bool(const TermsKey&)>& wanted,
                              std::vector<TermsRow>& rows) const {
    for (; number < pages_.size(); ++number) {
        if (rows.size() >= rows_max) return number;
        std::ranges::copy_if(page(number).rows, std::back_inserter(rows), wanted, &TermsRow::key);
    }
    return 0;
}

TermsList TermsBook::by_hand(std::size_t rows_max) const {
    TermsList found{.desks = desks_};
    for (std::size_t number = 0; number < pages_.size() && found.rows.size() < rows_max; ++number) {
        if (page(number).is_all_file) continue;
        std::ranges::remove_copy_if(page(number).rows, std::back_inserter(found.rows), is_of_file,
                                    &TermsRow::key);
    }
    constexpr std::size_t firms_rows_max = 100;
    if (const Rows firms = rows_of(Scope::firm, 0); firms.size() <= firms_rows_max) {
        std::ranges::copy_if(firms, std::back_inserter(found.rows), [](const TermsRow& row) {
            return is_of_file(row.key) && row.key.instrument != any_instrument;
        });
    }
    found.rows.resize(std::min(found.rows.size(), rows_max));
    return found;
}

std::vector<TermsRow> TermsBook::changes_from(const TermsBook& earlier) const {
    std::vector<TermsRow> changes;
    for (std::size_t number = 0; number < pages_.size(); ++number) {
        if (&page(number) != &earlier.page(number))
            add_changes(earlier.page(number).rows, page(number).rows, changes);
    }
    return changes;
}

std::uint32_t TermsBook::number_desk(const std::string& name) {
    const auto [found, is_new] = desk_numbers_.try_emplace(name, desks_.size());
    if (is_new) desks_.push_back(name);
    return found->second;
}

void TermsBook::change(const TermsRow& change) {
    const std::size_t number = page_of(change.key.scope, change.key.owner);
    std::vector<TermsRow> rows = page(number).rows;
    const Until until = change.key.until;
    for (const auto& [key, values] : rows_of(change.key.scope, change.key.owner)) {
        if (key.untimed() != change.key.untimed() || key.until > until) continue;
        TermsKey yielding = key;
        yielding.yields_to_close = 1;
        for (std::size_t each = 0; each < term_count; ++each) {
            if (change.values.all[each] == term::unchanged || values.all[each] < 0) continue;
            values_at(rows, key).all[each] = term::unset;
            if (!lasts_as_long(until, key.until))
                values_at(rows, yielding).all[each] = values.all[each];
        }
    }
    overlay(values_at(rows, change.key), change.values, term::unset);
    put_if_changed(number, std::move(rows));
    sum_up();
}

void TermsBook::replace_file(std::vector<TermsRow> rows) {
    std::vector<std::vector<TermsRow>> by_page(pages_max);
    for (TermsRow& row : rows) {
        std::ranges::replace(row.values.all, term::unchanged, term::unset);
        by_page[page_of(row.key.scope, row.key.owner)].push_back(row);
    }
    for (std::size_t number = 0; number < by_page.size(); ++number) {
        if (!page(number).is_all_file)
            std::ranges::remove_copy_if(page(number).rows, std::back_inserter(by_page[number]),
                                        is_of_file, &TermsRow::key);
        put_if_changed(number, std::move(by_page[number]));
    }
    sum_up();
}

void TermsBook::replace_accounts(std::span<const AccountId> accounts,
                                 std::span<const TermsRow> rows) {
    std::map<std::size_t, std::vector<TermsRow>> by_page;
    for (const AccountId id : accounts) by_page.try_emplace(page_of(Scope::account, raw(id)));
    for (const TermsRow& row : rows) by_page[page_of(Scope::account, row.key.owner)].push_back(row);
    const auto is_replaced = [&](const TermsRow& row) {
        return std::ranges::binary_search(accounts, AccountId{row.key.owner});
    };
    for (auto& [number, all] : by_page) {
        std::ranges::remove_copy_if(page(number).rows, std::back_inserter(all), is_replaced);
        put_if_changed(number, std::move(all));
    }
    sum_up();
}

void TermsBook::edit_rows(const std::function<bool(const TermsKey&)>& which,
                          const std::function<void(TermsRow&)>& edit) {
    for (std::size_t number = 0; number < pages_.size(); ++number) {
        if (std::ranges::none_of(page(number).rows, which, &TermsRow::key)) continue;
        std::vector<TermsRow> rows = page(number).rows;
        for (TermsRow& row : rows) {
            if (which(row.key)) edit(row);
        }
        put_if_changed(number, std::move(rows));
    }
    sum_up();
}

void TermsBook::on_desks_changed() {
    if (!page(desks_page).rows.empty()) put(desks_page, page(desks_page).rows, version_ + 1);
}

void TermsBook::put_if_changed(std::size_t number, std::vector<TermsRow> rows) {
    std::erase_if(rows, [](const TermsRow& row) { return row.values.given() == 0; });
    if (!std::ranges::is_sorted(rows, is_before)) std::ranges::stable_sort(rows, is_before);
    const auto is_same = [](const TermsRow& a, const TermsRow& b) {
        return a.key == b.key && a.values == b.values;
    };
    if (!std::ranges::equal(rows, page(number).rows, is_same))
        put(number, std::move(rows), version_ + 1);
}

void TermsBook::put(std::size_t number, std::vector<TermsRow> rows, std::uint64_t version) {
    auto next = std::make_shared<Page>(Page{.version = version, .rows = std::move(rows)});
    for (const auto& [key, values] : next->rows) {
        next->given |= values.given();
        next->is_all_file = next->is_all_file && is_of_file(key);
        next->first_end = std::min(next->first_end, key.until);
        ++next->starts[key.owner % owners_per_page + 1];
    }
    std::partial_sum(next->starts.begin(), next->starts.end(), next->starts.begin());
    pages_.resize(std::max(pages_.size(), number + 1));
    pages_[number] = std::move(next);
    version_ = std::max(version_, version);
}

void TermsBook::sum_up() {
    given_ = 0;
    first_end_ = Until::changed;
    for (std::size_t number = 0; number < pages_.size(); ++number) {
        given_ |= page(number).given;
        first_end_ = std::min(first_end_, page(number).first_end);
    }
}

}  // namespace headroom
