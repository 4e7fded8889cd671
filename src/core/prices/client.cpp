#include "prices/client.h"

#include "prices/follower.h"

namespace headroom::prices {

struct Client::State {
    Follower follower;
    Duration age_max;
};

Client::Client(Host& host, const Settings& settings, std::vector<Price> opening)
    : state_(
          new State{{host, Role::prices, settings.topology.price_relays, Board(std::move(opening))},
                    settings.price_age_max}) {}

Client::~Client() = default;

bool Client::on_message(Instant /*now*/, NodeId from, Frame frame) {
    return state_->follower.on_message(from, frame);
}

Instant Client::on_tick(Instant now) { return state_->follower.on_tick(now); }

void Client::set_opening(InstrumentId underlying, Price price) {
    state_->follower.board().set_opening(underlying, price);
}

std::span<const Price> Client::prices() const { return state_->follower.board().prices(); }

InstrumentId Client::id_at(std::uint32_t index) const {
    return state_->follower.board().id_at(index);
}

FeedPlace Client::place() const { return state_->follower.board().place(); }

Instant Client::fresh_until() const {
    const auto complete_at = state_->follower.complete_at();
    return complete_at ? *complete_at + state_->age_max : Instant{};
}

void Client::take_changed(std::vector<InstrumentId>& changed) {
    state_->follower.board().take_changed(changed);
}

}  // namespace headroom::prices
