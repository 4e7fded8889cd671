// Names journals, and says which keepers hold each one.
#pragma once

#include <array>

#include "protocol/node.h"
#include "protocol/settings.h"

namespace headroom::journal {

// An incarnation, a shard's number or a client's session. No incarnation is as small as a shard's
// number, as it counts its keepers. A session's is like an incarnation that counts only one.
enum class JournalId : std::uint64_t {};

constexpr JournalId journal_of(Incarnation incarnation) { return JournalId{raw(incarnation)}; }
constexpr JournalId journal_of_shard(std::uint32_t shard) { return JournalId{shard}; }
constexpr bool is_shard(JournalId journal) { return raw(journal) < shards_max; }
constexpr Incarnation incarnation_of(JournalId journal) { return Incarnation{raw(journal)}; }
// `home` is the gateway that the session is named after. Any gateway may come to write it.
constexpr JournalId journal_of_session(std::uint32_t home, std::uint64_t name_hash) {
    return journal_of(make_incarnation(home, 1, name_hash));
}
// An adapter's books pass from holder to holder in the same way.
constexpr JournalId journal_of_adapter(std::uint32_t exchange) {
    return journal_of_session(exchange, 0);
}
constexpr bool is_adapters(JournalId journal) {
    return journal == journal_of_adapter(gateway_of(incarnation_of(journal)));
}
constexpr bool is_session(JournalId journal) { return keepers_of(incarnation_of(journal)) == 1; }
// Only such a journal is sealed by a takeover. In the others, the one that took over writes on.
constexpr bool has_one_writer(JournalId journal) {
    return !is_shard(journal) && !is_session(journal);
}

inline constexpr std::size_t copy_count = 3;

// The three keepers of a journal. A copy is named by its place among them.
class Placement {
public:
    Placement(const Topology& topology, JournalId journal)
        : first_(is_shard(journal) ? raw(journal) : gateway_of(incarnation_of(journal))),
          keepers_(has_one_writer(journal) ? keepers_of(incarnation_of(journal))
                                           : topology.ledger_keepers) {}

    // keeper() may be called only if this holds.
    [[nodiscard]] bool valid() const { return keepers_ >= copy_count; }

    [[nodiscard]] NodeId keeper(std::size_t copy) const {
        return {Role::keeper, static_cast<std::uint32_t>((first_ + copy) % keepers_)};
    }

    [[nodiscard]] std::optional<std::size_t> copy_on(NodeId node) const {
        if (!valid()) return std::nullopt;
        for (std::size_t copy = 0; copy < copy_count; ++copy) {
            if (keeper(copy) == node) return copy;
        }
        return std::nullopt;
    }

private:
    std::uint32_t first_;
    std::uint32_t keepers_;
};

}  // namespace headroom::journal
