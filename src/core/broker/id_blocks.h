// Lets the name of an order that goes to its venue ahead of any save tell its client's id.
//
// If the adapter and the order's gateway are lost together, that name is all that is left. It has
// room for five letters, and an id has 96 bits. So each login has a table of blocks of ids, and the
// letters are a block's slot and a place in it. An order leaves only once its block is saved.
//
// A slot can be given again at any time: the books that have its new block also have the ticket of
// each order that was named by the old one.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>

#include "broker/touched.h"
#include "protocol/tagged_serial.h"

namespace headroom::broker {

class IdBlocks {
public:
    static constexpr std::uint64_t ids_per_block = 1 << 15;
    static constexpr std::uint32_t slots = id_tags / ids_per_block;

    // With its login's incarnation, a client's id.
    struct Id {
        std::uint64_t connection = 0;
        std::uint64_t sequence = 0;

        friend bool operator==(const Id&, const Id&) = default;
    };
    struct Tagged {
        std::uint64_t tag = 0;
        std::uint64_t save = 0;  // That has its block. Zero if that was restored.
    };
    using Saved = std::vector<std::pair<std::uint64_t, Id>>;

    // A new block goes into `coming_save`. The next is made early, so that a busy connection never
    // waits.
    Tagged give(std::uint32_t login, Id id, std::uint64_t coming_save);
    [[nodiscard]] std::optional<Tagged> find(std::uint32_t login, Id id) const;
    [[nodiscard]] std::optional<Id> id_of(std::uint32_t login, std::uint64_t tag) const;
    void forget(std::uint32_t login);

    // Each block's first id, by login and slot.
    [[nodiscard]] const std::map<std::uint64_t, Id>& all() const { return firsts_; }
    Touched& touched() { return touched_; }
    void restore(const Saved& saved);

private:
    using Key = std::tuple<std::uint32_t, std::uint64_t, std::uint64_t>;
    struct Block {
        std::uint32_t slot = 0;
        std::uint64_t save = 0;
    };

    static Key key_of(std::uint32_t login, Id id) {
        return {login, id.connection, id.sequence / ids_per_block};
    }
    void add(std::uint32_t login, Id id, std::uint64_t save);
    std::uint32_t slot_for(std::uint32_t login, Id id);

    std::map<std::uint64_t, Id> firsts_;
    boost::unordered_flat_map<Key, Block> blocks_;
    std::map<std::uint32_t, std::uint32_t> next_slots_;  // By login.
    Touched touched_;
};

}  // namespace headroom::broker
