#include "frontend/listings.h"

#include <xxhash.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/pfr/core.hpp>
#include <set>

#include "config/files.h"
#include "config/founding.h"
#include "csv/reader.h"

namespace headroom::frontend {
namespace {

Result<> read_listings(const std::filesystem::path& file, csv::Scrutiny scrutiny,
                       std::string& currency, Listings& listings) {
    enum { symbol, currency_column, ccy_column, first_field };
    // From `first_field` on, in the order of Listing.
    csv::Reader reader(file,
                       {{"symbol"},
                        {"currency", false},
                        {"ccy", false},
                        {"exchange", false},
                        {"mic", false},
                        {"cusip", false},
                        {"sedol", false},
                        {"isin", false},
                        {"ric", false}},
                       scrutiny);
    while (reader.next()) {
        for (const std::size_t column : {currency_column, ccy_column}) {
            if (currency.empty()) currency = reader.text(column);
            if (reader.empty(column) || reader.text(column) == currency) continue;
            reader.fail(column, fmt::format("other rows have '{}', and no currency is converted",
                                            currency));
        }
        const std::string name(reader.text(symbol));
        boost::pfr::for_each_field(
            Listing{},
            [&]<std::size_t Index>(const auto&, std::integral_constant<std::size_t, Index>) {
                if (reader.empty(first_field + Index)) return;
                boost::pfr::get<Index>(listings.by_symbol[name]) = reader.text(first_field + Index);
            });
    }
    return reader.status();
}

void overlay(Listing& listing, const Listing& above) {
    boost::pfr::for_each_field(above,
                               [&]<std::size_t Index>(const std::string& field,
                                                      std::integral_constant<std::size_t, Index>) {
                                   if (!field.empty()) boost::pfr::get<Index>(listing) = field;
                               });
}

std::uint64_t print_of(std::string_view symbol, const Listing& row) {
    std::string text(symbol);
    boost::pfr::for_each_field(row, [&](const std::string& field) { text += '\n' + field; });
    return XXH3_64bits(text.data(), text.size());
}

// Empty if they have no kind of id in common.
std::optional<bool> is_same_security(const Listing& one, const Listing& other) {
    for (const auto id : {&Listing::isin, &Listing::cusip, &Listing::sedol}) {
        if (!(one.*id).empty() && !(other.*id).empty()) return one.*id == other.*id;
    }
    return std::nullopt;
}

bool is_minor_unit(std::string_view currency) {
    const auto is_lower = [](char letter) { return letter >= 'a' && letter <= 'z'; };
    return !currency.empty() && !is_lower(currency[currency.size() / 2]) &&
           is_lower(currency.back());
}

}  // namespace

std::optional<std::string_view> Listing::id_of(std::string_view source) const {
    if (source == "1") return cusip;
    if (source == "2") return sedol;
    if (source == "4") return isin;
    if (source == "5") return ric;
    return std::nullopt;
}

Listing Listings::of(InstrumentId id, std::string_view symbol) const {
    const auto bound = by_id.find(id);
    Listing listing = bound != by_id.end() ? bound->second : Listing{};
    if (const auto named = by_symbol.find(symbol); named != by_symbol.end())
        overlay(listing, named->second);
    return listing;
}

std::vector<std::string> Listings::bind(const FindInstrument& find,
                                        const std::function<bool(InstrumentId)>& is_listed) {
    const auto first_holder_of = [&](const auto& row) -> std::optional<InstrumentId> {
        const auto first = first_holders.find(print_of(row.first, row.second));
        if (first == first_holders.end() || !is_listed || !is_listed(first->second)) return {};
        return first->second;
    };
    // One that has had another row shows that the file has been edited.
    std::set<InstrumentId> with_rows;
    for (const auto& [print, id] : first_holders) with_rows.insert(id);
    const auto other_founder_of = [&](const auto& row) -> std::optional<InstrumentId> {
        const auto founder = founding_holders.find(row.first);
        if (founder == founding_holders.end() || founder->second == find(row.first) || !is_listed ||
            !is_listed(founder->second) || with_rows.contains(founder->second))
            return {};
        return founder->second;
    };
    std::set<InstrumentId> named;
    const auto bind_to = [&](const auto& row, std::optional<InstrumentId> id) {
        if (!id) return false;
        overlay(by_id[*id], row.second);
        first_holders[print_of(row.first, row.second)] = *id;
        named.insert(*id);
        return true;
    };
    std::erase_if(by_symbol, [&](const auto& row) {
        const auto present = find(row.first);
        const auto first = first_holder_of(row);
        return (first ? first == present : !other_founder_of(row)) && bind_to(row, present);
    });
    std::erase_if(by_symbol, [&](const auto& row) {
        const auto first = first_holder_of(row);
        return first && bind_to(row, named.contains(*first) ? find(row.first) : first);
    });
    std::vector<std::string> doubtful;
    std::erase_if(by_symbol, [&](const auto& row) {
        const auto founder = other_founder_of(row);
        const auto present = find(row.first);
        if (!founder || !present) return false;
        const auto is_founders =
            named.contains(*founder) ? false : is_same_security(by_id[*founder], row.second);
        if (!is_founders) doubtful.push_back(row.first);
        return !is_founders || bind_to(row, *is_founders ? founder : present);
    });
    return doubtful;
}

bool is_same_currency(std::string_view one, std::string_view other) {
    return boost::iequals(one, other) && is_minor_unit(one) == is_minor_unit(other);
}

Result<Listings> load_listings(const config::ClusterFile& file) {
    std::optional<Result<Reference>> founding;  // It is read only if a file lists anything.
    auto listings = load_listings(
        file.reference_folder, file.path.parent_path() / "listings.csv",
        [&](std::string_view symbol) {
            if (!founding)
                founding.emplace(config::founding_reference(file, config::Positions::unneeded));
            return *founding ? (*founding)->find_instrument(symbol) : std::nullopt;
        });
    if (founding && !*founding) return tl::unexpected(founding->error());
    return listings;
}

Result<Listings> load_listings(const std::filesystem::path& reference_folder,
                               const std::filesystem::path& own_file,
                               const FindInstrument& find_founding) {
    Listings listings;
    std::string currency;
    // The founding files can't be mended, so a fault in columns that were skipped stops nothing.
    const auto founding = csv::find_table(reference_folder, "instruments");
    if (founding && !read_listings(*founding, csv::Scrutiny::waived, currency, listings)) {
        listings = {};
        currency.clear();
    }
    if (find_founding) listings.bind(find_founding);
    listings.first_holders.clear();  // They are for the rows of `own_file`.
    const auto has_own = config::is_present(own_file);
    if (!has_own) return tl::unexpected(has_own.error());
    if (*has_own) {
        const auto read = read_listings(own_file, csv::Scrutiny::full, currency, listings);
        if (!read) return tl::unexpected(read.error());
    }
    for (const auto& [symbol, row] : listings.by_symbol) {
        if (const auto id = find_founding ? find_founding(symbol) : std::nullopt)
            listings.founding_holders[symbol] = *id;
    }
    if (!currency.empty()) listings.currency = currency;
    return listings;
}

}  // namespace headroom::frontend
