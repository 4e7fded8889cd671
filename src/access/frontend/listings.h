// What the market calls each instrument, beside the firm's symbol. No charge depends on it, so it
// is no part of the reference data, and only standalone gateways and adapters read it. See
// docs/fix.md.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "headroom/types.h"

namespace headroom::config {
struct ClusterFile;
}

namespace headroom::frontend {

// A field that no file gives is empty.
struct Listing {
    std::string exchange;  // These two may list several, with spaces between.
    std::string mic;
    std::string cusip;
    std::string sedol;
    std::string isin;
    std::string ric;

    // By FIX's SecurityIDSource. There is none for a source that no file can give.
    [[nodiscard]] std::optional<std::string_view> id_of(std::string_view source) const;
};

using FindInstrument = std::function<std::optional<InstrumentId>(std::string_view)>;

// A symbol can change hands, so a listing is kept by its instrument's id as soon as that is known.
struct Listings {
    std::string currency = "USD";  // The whole cluster has one.
    std::map<InstrumentId, Listing> by_id;
    std::map<std::string, Listing, std::less<>> by_symbol;  // These take precedence.

    // The instrument that each row was first bound to, by a fingerprint of all its fields.
    std::map<std::uint64_t, InstrumentId> first_holders;
    // The instruments that had those symbols at the founding.
    std::map<std::string, InstrumentId, std::less<>> founding_holders;

    [[nodiscard]] Listing of(InstrumentId id, std::string_view symbol) const;
    // A row stays with a first holder that has another symbol by now, if that `is_listed` still and
    // has no row of its own. The file has then not been edited since the rename.
    // With no first holder, such a row may be the founding holder's or the present one's. Unless
    // its ids tell which, it is dropped, and its symbol is in the result.
    std::vector<std::string> bind(const FindInstrument& find,
                                  const std::function<bool(InstrumentId)>& is_listed = {});
};

// "usd" is USD, but GBp is pence and not GBP.
bool is_same_currency(std::string_view one, std::string_view other);

// From the founding instruments file, whose ids `find_founding` gives, and then from `own_file`, if
// that exists.
Result<Listings> load_listings(const std::filesystem::path& reference_folder,
                               const std::filesystem::path& own_file,
                               const FindInstrument& find_founding = {});
Result<Listings> load_listings(const config::ClusterFile& file);

}  // namespace headroom::frontend
