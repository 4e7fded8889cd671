// Keeps Listings::first_holders through a restart. It does its writing on a thread of its own.
#pragma once

#include <future>

#include "frontend/listings.h"

namespace headroom::standalone {

class FirstHolders {
public:
    using ByRow = decltype(frontend::Listings::first_holders);

    // Adds those that the file has.
    FirstHolders(std::filesystem::path file, ByRow& known);
    void save(const ByRow& known);

private:
    std::filesystem::path file_;
    std::string saved_;
    std::future<void> saving_;
};

}  // namespace headroom::standalone
