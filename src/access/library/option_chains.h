// Finds options by their terms.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "protocol/reference.h"

namespace headroom::library {

class OptionChains {
public:
    // As Gateway::find_options.
    std::vector<ListedOption> find(const std::shared_ptr<const Reference>& reference,
                                   InstrumentId underlying, Price strike);

private:
    std::shared_ptr<const Reference> indexed_;
    boost::unordered_flat_map<InstrumentId, std::vector<InstrumentId>> chains_;
};

}  // namespace headroom::library
