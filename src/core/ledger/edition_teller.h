// Tells the exchanges of each edition, and gives its contracts to those that ask.
#pragma once

#include "ledger/office.h"
#include "protocol/editions.h"

namespace headroom::ledger {

class EditionTeller {
public:
    explicit EditionTeller(Office& office) : office_(office) {}

    bool on_message(NodeId from, Frame frame) {
        return office_.shard == 0 && office_.host.dispatch<EditionQuery>(frame, [&](auto query) {
            office_.send(from, EditionAnswer{query.known,
                                             office_.books.reference().revised_since(query.known)});
        });
    }

    void on_tick(Instant now) {
        const std::uint32_t edition = office_.books.reference().edition();
        if (office_.shard != 0 || edition == 0 || (edition == told_ && now < repeat_at_)) return;
        told_ = edition;
        repeat_at_ = now + told_every;
        for (std::uint32_t index = 0; index < office_.routes.size(); ++index) {
            office_.send({Role::exchange, index}, EditionMade{edition});
        }
    }

private:
    static constexpr Duration told_every = 500ms;

    Office& office_;
    std::uint32_t told_ = 0;
    Instant repeat_at_;
};

}  // namespace headroom::ledger
