#include "ledger/edition_teller.h"

namespace headroom::ledger {
namespace {

constexpr Duration told_every = 500ms;

}  // namespace

ContractsKnown EditionTeller::latest() const {
    return {office_.books.reference().edition(), office_.books.reference().extent()};
}

bool EditionTeller::on_message(NodeId from, Frame frame) {
    return office_.shard == 0 && office_.host.dispatch<EditionQuery>(frame, [&](auto query) {
        const Reference& reference = office_.books.reference();
        if (!latest().covers(query.known)) return;
        EditionAnswer answer{query.known, latest(),
                             reference.revised_since(query.known.edition).contracts};
        for (const InstrumentId id : reference.ids_beyond(query.known.extent)) {
            answer.contracts.push_back({id, 0, reference.contract(id)});
        }
        office_.send(from, answer);
    });
}

void EditionTeller::on_tick(Instant now) {
    if (office_.shard != 0 || (told_.covers(latest()) && now < repeat_at_)) return;
    const Reference& reference = office_.books.reference();
    const auto is_option = [&](InstrumentId id) { return reference.contract(id).is_option(); };
    has_news_ = has_news_ || reference.edition() != 0 ||
                std::ranges::any_of(reference.ids_beyond(told_.extent), is_option);
    told_ = latest();
    repeat_at_ = now + told_every;
    if (!has_news_) return;
    for (std::uint32_t index = 0; index < office_.routes.size(); ++index) {
        office_.send({Role::exchange, index}, EditionMade{told_});
    }
}

}  // namespace headroom::ledger
