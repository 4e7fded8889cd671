#include "frontend/listings.h"

#include <boost/pfr/core.hpp>

#include "config/files.h"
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

}  // namespace

Result<Listings> load_listings(const std::filesystem::path& reference_folder,
                               const std::filesystem::path& own_file) {
    Listings listings;
    std::string currency;
    // The founding files can't be mended, so a fault in columns that were skipped stops nothing.
    const auto founding = csv::find_table(reference_folder, "instruments");
    if (founding && !read_listings(*founding, csv::Scrutiny::waived, currency, listings)) {
        listings = {};
        currency.clear();
    }
    const auto has_own = config::is_present(own_file);
    if (!has_own) return tl::unexpected(has_own.error());
    if (*has_own) {
        const auto read = read_listings(own_file, csv::Scrutiny::full, currency, listings);
        if (!read) return tl::unexpected(read.error());
    }
    if (!currency.empty()) listings.currency = currency;
    return listings;
}

}  // namespace headroom::frontend
