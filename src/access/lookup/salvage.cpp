#include "lookup/salvage.h"

#include "archive/topics.h"
#include "records/codec.h"

namespace headroom::lookup {

Token Salvage::token_of(const OrderId& id) const {
    const auto found = tokens_.find(id);
    return found != tokens_.end() ? found->second : Token{};
}

bool Salvage::on_message(Instant now, NodeId from, Frame frame) {
    return std::ranges::any_of(readers_, [&](const auto& each) {
        return each.second && each.second->on_message(now, from, frame);
    });
}

Result<> Salvage::on_tick(Instant now, const Aftermath& aftermath, const OpenReader& open,
                          std::size_t entries_max) {
    if (!aftermath.reclaimed()) return {};
    if (names_all(aftermath)) return readers_.clear(), Result<>{};
    for (const Incarnation successor : aftermath.successors()) {
        if (readers_.contains(successor)) continue;
        readers_[successor] = open(journal::journal_of(successor), 1,
                                   {archive::about_serials(incarnation_, 0, UINT64_MAX)});
    }
    const std::vector<std::uint64_t> nameless = aftermath.nameless_serials();
    for (auto& [successor, reader] : readers_) {
        bool is_past_salvage = false;
        for (std::size_t count = 0; reader && count < entries_max; ++count) {
            const auto entry = reader->next();
            if (!entry) break;
            const auto found = records::read_entry(entry->bytes);
            if (!found) return tl::unexpected(found.error());
            for (const records::Record& record : *found) {
                if (record.kind != records::Kind::approval) continue;
                is_past_salvage |= record.token.incarnation == successor;
                if (record.token.incarnation == incarnation_ &&
                    std::ranges::binary_search(nameless, record.token.serial))
                    tokens_[order_id_of(record)] = record.token;
            }
        }
        if (is_past_salvage) reader.reset();
        if (reader) reader->on_tick(now);
    }
    return {};
}

}  // namespace headroom::lookup
