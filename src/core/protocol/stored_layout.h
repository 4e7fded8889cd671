// How earlier releases laid out the structs that several stored formats share, for wire::take.
//
// Whoever changes one of these structs, or puts one inside another flat struct that is stored,
// keeps its former layout here. docs/internals/formats.md has the steps.
#pragma once

#include "protocol/exchange.h"
#include "protocol/reference.h"

namespace headroom {

// Who wrote some bytes. Each stored format tells that by its own version.
enum class Release : std::uint8_t { up_to_0_5, current };

struct StoredLayout {
    Release release = Release::current;

    // For a format whose version was `version_of_0_5` in that release.
    static StoredLayout at(std::uint32_t version, std::uint32_t version_of_0_5) {
        return {version <= version_of_0_5 ? Release::up_to_0_5 : Release::current};
    }

    [[nodiscard]] bool take(Bytes& in, Contract& contract) const;
    [[nodiscard]] bool take(Bytes& in, Revised& revised) const;
    [[nodiscard]] bool take(Bytes& in, ContractTable::Family& family) const;
    [[nodiscard]] bool take(Bytes& in, DropEvent& event) const;
    [[nodiscard]] std::size_t fields_of(const VenueIds& /*ids*/) const {
        return release == Release::current ? SIZE_MAX : 4;
    }
};

}  // namespace headroom
