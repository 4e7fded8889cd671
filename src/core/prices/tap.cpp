#include "prices/tap.h"

#include "prices/scales.h"

namespace headroom::prices {

Tap::Tap(Host& host, const Settings& settings)
    : host_(host),
      follower_(host, settings, {settings.topology.price_relays, settings.price_feeds},
                [this](FeedPlace, const ChangesView& changes) { changes_ = changes.bytes(); }) {}

bool Tap::on_message(Instant now, NodeId from, Frame frame) {
    return follower_.on_message(now, from, frame) ||
           host_.dispatch<PriceQuery>(
               frame, [&](const PriceQuery&) { host_.send(from, follower_.view(now)); });
}

// A follower has a proof from its first changes on.
std::optional<Frame> Tap::take_news() {
    const auto proof = follower_.proof();
    if (!proof || (changes_.empty() && proof->complete_at == told_complete_at_))
        return std::nullopt;
    told_complete_at_ = proof->complete_at;
    news_.clear();
    wire::put(news_, Followed{follower_.place(), *proof});
    wire::put_bytes(news_, changes_.data(), changes_.size());
    changes_ = {};
    return Frame{Followed::type, news_};
}

void Tap::on_lesson(Frame frame) {
    host_.dispatch<Scales>(frame, [&](const Scales& part) { follower_.send_upstream(part); });
}

}  // namespace headroom::prices
