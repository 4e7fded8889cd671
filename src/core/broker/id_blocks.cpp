#include "broker/id_blocks.h"

namespace headroom::broker {
namespace {

constexpr std::uint64_t row_of_slot(std::uint32_t login, std::uint32_t slot) {
    return std::uint64_t{login} << 32 | slot;
}

}  // namespace

IdBlocks::Tagged IdBlocks::give(std::uint32_t login, Id id, std::uint64_t coming_save) {
    const Id soon{id.connection, id.sequence + ids_per_block / 2};
    if (soon.sequence / ids_per_block != id.sequence / ids_per_block && !find(login, soon))
        add(login, soon, coming_save);
    if (const auto known = find(login, id)) return *known;
    add(login, id, coming_save);
    return find(login, id).value_or(Tagged{});
}

std::optional<IdBlocks::Tagged> IdBlocks::find(std::uint32_t login, Id id) const {
    const auto block = blocks_.find(key_of(login, id));
    if (block == blocks_.end()) return std::nullopt;
    return Tagged{1 + block->second.slot * ids_per_block + id.sequence % ids_per_block,
                  block->second.save};
}

std::optional<IdBlocks::Id> IdBlocks::id_of(std::uint32_t login, std::uint64_t tag) const {
    if (tag == 0) return std::nullopt;
    const auto first = firsts_.find(row_of_slot(login, (tag - 1) / ids_per_block));
    if (first == firsts_.end()) return std::nullopt;
    return Id{first->second.connection, first->second.sequence + (tag - 1) % ids_per_block};
}

// A busy connection takes turns with two slots, and so pushes out no quiet one's.
std::uint32_t IdBlocks::slot_for(std::uint32_t login, Id id) {
    const auto spent =
        blocks_.find(key_of(login, {id.connection, id.sequence - 2 * ids_per_block}));
    if (spent != blocks_.end()) return spent->second.slot;
    std::uint32_t& next = next_slots_[login];
    return std::exchange(next, (next + 1) % slots);
}

void IdBlocks::add(std::uint32_t login, Id id, std::uint64_t save) {
    const std::uint32_t slot = slot_for(login, id);
    const auto [row, is_free] = firsts_.try_emplace(row_of_slot(login, slot));
    if (!is_free) blocks_.erase(key_of(login, row->second));
    row->second = {id.connection, id.sequence - id.sequence % ids_per_block};
    blocks_[key_of(login, id)] = {slot, save};
    touched_.note(row->first);
}

void IdBlocks::forget(std::uint32_t login) {
    auto row = firsts_.lower_bound(row_of_slot(login, 0));
    for (; row != firsts_.end() && row->first >> 32 == login; row = firsts_.erase(row)) {
        blocks_.erase(key_of(login, row->second));
        touched_.note(row->first);
    }
    next_slots_.erase(login);
}

void IdBlocks::restore(const Saved& saved) {
    for (const auto& [row, first] : saved) {
        const auto login = static_cast<std::uint32_t>(row >> 32);
        const auto slot = static_cast<std::uint32_t>(row);
        firsts_[row] = first;
        blocks_[key_of(login, first)] = {slot};
        next_slots_[login] = (slot + 1) % slots;
    }
}

}  // namespace headroom::broker
