// What the market calls each instrument, beside the firm's symbol. No charge depends on it, so it
// is no part of the reference data, and only a standalone gateway reads it. See docs/fix.md.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "base/result.h"

namespace headroom::frontend {

// A field that no file gives is empty.
struct Listing {
    std::string exchange;  // These two may list several, with spaces between.
    std::string mic;
    std::string cusip;
    std::string sedol;
    std::string isin;
    std::string ric;
};

struct Listings {
    std::string currency = "USD";  // The whole cluster has one.
    std::map<std::string, Listing> by_symbol;
};

// From the founding instruments file, and then from `own_file`, if that exists.
Result<Listings> load_listings(const std::filesystem::path& reference_folder,
                               const std::filesystem::path& own_file);

}  // namespace headroom::frontend
