#include "protocol/contract_table.h"

#include <boost/unordered/unordered_flat_map.hpp>

namespace headroom {
namespace {

using Family = ContractTable::Family;

struct FamilyHash {
    std::size_t operator()(const Family& family) const {
        const Contract& terms = family.terms;
        return boost::hash_value(std::tuple(raw(terms.underlying), raw(terms.kind),
                                            terms.expiry_days, terms.multiplier, terms.scan_range));
    }
};

}  // namespace

void ContractTable::Excerpt::append(const Excerpt& more) {
    for (const Row& row : more.rows) rows.emplace_back(row).family += families.size();
    families.insert(families.end(), more.families.begin(), more.families.end());
    indexes.insert(indexes.end(), more.indexes.begin(), more.indexes.end());
}

std::uint32_t ContractTable::number_of(const Family& family) {
    std::uint32_t& recent = recent_families_[FamilyHash()(family) % recent_families_.size()];
    if (recent < families_.size() && families_[recent] == family) return recent;
    families_edition_ = std::max(families_edition_, family.edition);
    families_.push_back(family);
    return recent = families_.size() - 1;
}

void ContractTable::put(std::uint32_t index, Row row) {
    if (index == size()) rows_.push_back({});
    rows_.edit(index) = row;
    if (index / block_rows == block_stamps_.size()) block_stamps_.push_back(0);
    std::uint32_t& latest = block_stamps_[index / block_rows];
    latest = std::max<std::uint32_t>(latest, row.stamp.edition);
}

void ContractTable::put(InstrumentId id, const Contract& contract, Stamp stamp) {
    Family family{contract};
    family.terms.volatility = 0;
    const double strike = contract.is_option() ? std::exchange(family.terms.strike, 0) : 0;
    put(index_of(id), {strike, contract.volatility, number_of(family), generation_of(id), stamp});
    if (families_.size() > 2 * families_used_ + std::max(size() / 8, 16 * block_rows))
        drop_unused_families();
}

void ContractTable::revise_family(std::uint32_t number, const Contract& terms,
                                  std::uint32_t edition) {
    if (terms == families_[number].terms) return;
    families_.edit(number) = {terms, edition};
    families_edition_ = edition;
}

void ContractTable::age(std::uint32_t days, std::uint32_t edition) {
    for (std::uint32_t number = 0; number < families_.size(); ++number)
        revise_family(number, aged(families_[number].terms, days), edition);
}

// An option that retires with its underlying stops ageing. A node that hears of several nights at
// once could not tell when, so such an option is stamped.
void ContractTable::follow_underlyings(std::uint32_t edition) {
    if (families_.size() > families_used_ + families_used_ / 2 + size() / 8) drop_unused_families();
    std::vector<bool> retires;
    for (std::uint32_t number = 0; number < families_.size(); ++number) {
        Contract terms = families_[number].terms;
        const std::uint32_t index = index_of(terms.underlying);
        if (!terms.is_option() || index >= size() || id_at(index) != terms.underlying) continue;
        const Contract underlying = (*this)[index];
        terms.opening_price = underlying.opening_price;
        terms.kept_floor = underlying.kept_floor;
        terms.sector = underlying.sector;
        if (terms.retired == 0 && underlying.retired != 0) {
            terms.retired = underlying.retired;
            retires.resize(families_.size());
            retires[number] = true;
        }
        revise_family(number, terms, edition);
    }
    for (std::uint32_t index = 0; !retires.empty() && index < size(); ++index) {
        Row row = rows_[index];
        row.stamp = {edition, 0};
        if (retires[row.family]) put(index, row);
    }
}

// It also joins those that are stored twice. Options that come in no order of underlying would
// otherwise have a family each, and every edition would cost as much as there are options.
void ContractTable::drop_unused_families() {
    constexpr std::uint32_t unused = UINT32_MAX;
    const std::uint32_t count = size();
    std::vector<std::uint32_t> numbers(families_.size(), unused);
    for (std::uint32_t index = 0; index < count; ++index) numbers[rows_[index].family] = 0;
    boost::unordered_flat_map<Family, std::uint32_t, FamilyHash> of_options;
    std::uint32_t used = 0;
    for (std::uint32_t number = 0; number < numbers.size(); ++number) {
        if (numbers[number] == unused) continue;
        const Family& family = families_[number];
        numbers[number] =
            family.terms.is_option() ? of_options.try_emplace(family, used).first->second : used;
        if (numbers[number] == used) ++used;
    }
    families_used_ = used;
    if (families_.size() <= families_used_ + families_used_ / 4) return;
    const Pages<Family> all = std::exchange(families_, {});
    for (std::uint32_t number = 0; number < all.size(); ++number) {
        if (numbers[number] == families_.size()) families_.push_back(all[number]);
    }
    for (std::uint32_t index = 0; index < count; ++index) {
        Row& row = rows_.edit(index);
        row.family = numbers[row.family];
    }
}

std::vector<InstrumentId> ContractTable::changed_since(std::uint32_t edition) const {
    std::vector<InstrumentId> ids;
    if (families_edition_ > edition) ids.reserve(size());
    for (std::uint32_t block = 0; block < block_stamps_.size(); ++block) {
        if (std::max(block_stamps_[block], families_edition_) <= edition) continue;
        const std::uint32_t end = std::min(size(), (block + 1) * block_rows);
        for (std::uint32_t index = block * block_rows; index < end; ++index) {
            if (edition_at(index) > edition) ids.push_back(id_at(index));
        }
    }
    return ids;
}

// Equal contracts give equal bytes, however their families are numbered here.
ContractTable::Excerpt ContractTable::stamped_since(std::uint32_t edition, std::uint32_t& next,
                                                    std::size_t count_max) const {
    Excerpt excerpt;
    boost::unordered_flat_map<Family, std::uint32_t, FamilyHash> by_terms;
    boost::unordered_flat_map<std::uint32_t, std::uint32_t> by_number;
    const auto renumbered = [&](std::uint32_t number) {
        const auto [known, is_new] = by_number.try_emplace(number);
        if (!is_new) return known->second;
        const auto [alike, is_first] = by_terms.try_emplace(families_[number], by_terms.size());
        if (is_first) excerpt.families.push_back(alike->first);
        return known->second = alike->second;
    };
    for (const std::uint32_t end = size(); next < end; ++next) {
        if (block_stamps_[next / block_rows] <= edition) {
            next = std::min(end - 1, next | (block_rows - 1));
        } else if (const Row& row = rows_[next]; row.stamp.edition > edition) {
            if (excerpt.rows.size() == count_max) break;
            excerpt.indexes.push_back(next);
            excerpt.rows.emplace_back(row).family = renumbered(row.family);
        }
    }
    return excerpt;
}

bool ContractTable::can_take(const Excerpt& excerpt) const {
    return excerpt.indexes.size() == excerpt.rows.size() &&
           std::ranges::all_of(excerpt.indexes, [&](auto index) { return index < size(); }) &&
           std::ranges::all_of(
               excerpt.rows, [&](const Row& row) { return row.family < excerpt.families.size(); });
}

void ContractTable::take(const Excerpt& excerpt) {
    std::vector<std::uint32_t> numbers;
    numbers.reserve(excerpt.families.size());
    for (const Family& family : excerpt.families) numbers.push_back(number_of(family));
    for (std::size_t each = 0; each < excerpt.rows.size(); ++each) {
        Row row = excerpt.rows[each];
        row.family = numbers[row.family];
        // Another shard may have told of the place's next holder.
        if (row.generation == rows_[excerpt.indexes[each]].generation)
            put(excerpt.indexes[each], row);
    }
}

void ContractTable::write_to(const ImageWriter& write) const {
    rows_.write_to(write);
    families_.write_to(write);
}

bool ContractTable::read_from(const ImageReader& read) {
    if (!rows_.read_from(read) || !families_.read_from(read)) return false;
    families_used_ = families_.size();
    block_stamps_.assign((size() + block_rows - 1) / block_rows, 0);
    return true;
}

}  // namespace headroom
