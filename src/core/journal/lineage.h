// Which writer wrote each entry of a journal.
//
// An epoch has one writer, which never rewrites an index, so an epoch and an index name an entry's
// bytes for good, and two copies that share such a stamp share all before it. That lets keepers
// compare and vote on journals without reading them, or even holding every entry.
#pragma once

#include "journal/journal.h"

namespace headroom::journal {

using Epoch = std::uint64_t;
// An incarnation's own writer has this epoch. Any later one in its journal is a sealer's.
inline constexpr Epoch first_epoch = 1;
inline constexpr Index index_max = Index{1} << 62;

// Of two copies, the one that ends with the greater stamp has every saved entry of the other.
struct Stamp {
    Epoch epoch = 0;
    Index index = 0;

    friend constexpr auto operator<=>(Stamp, Stamp) = default;
};

struct Term {
    Epoch epoch = 0;
    Index first = 0;

    friend constexpr bool operator==(Term, Term) = default;
};

struct Lineage {
    std::vector<Term> terms;
    Index last = 0;

    [[nodiscard]] Stamp end() const { return {terms.empty() ? 0 : terms.back().epoch, last}; }
    // Zero for an index outside the journal.
    [[nodiscard]] Epoch epoch_at(Index index) const;
    [[nodiscard]] bool contains(Stamp stamp) const { return epoch_at(stamp.index) == stamp.epoch; }
    // The last index of the term that `index` is in.
    [[nodiscard]] Index term_end(Index index) const;
    [[nodiscard]] bool valid() const;

    void truncate(Index new_last);
};

// The last index up to which the two hold the same entries.
Index common_prefix(const Lineage& left, const Lineage& right);

// What a keeper must remember about a journal, besides its entries.
struct CopyState {
    Epoch promised = 0;  // No append from a lower epoch will be acknowledged.
    Index saved = 0;     // All up to here is known to be saved. More may be.
    Index dropped = 0;   // The entries up to here have been archived and given up.
    Lineage lineage;

    [[nodiscard]] bool valid() const {
        return lineage.valid() && saved <= lineage.last && dropped <= index_max;
    }
    // The next two are only meaningful for an incarnation's journal. Its writer's last saved entry
    // is never dropped, since sealers ask for it.
    [[nodiscard]] Index droppable() const {
        if (saved == 0 || lineage.epoch_at(1) != first_epoch) return 0;
        return std::min(saved, lineage.term_end(1)) - 1;
    }
    [[nodiscard]] bool sealed() const { return lineage.epoch_at(saved) > first_epoch; }
};

}  // namespace headroom::journal
