#include "prices/client.h"

#include "prices/board.h"
#include "prices/follower.h"

namespace headroom::prices {

struct Client::State {
    Board board;
    Follower follower;
    Duration age_max;
};

Client::Client(Host& host, const Settings& settings, std::vector<Price> opening)
    : state_(new State{Board(std::move(opening)),
                       {host, Role::prices, settings.topology.price_relays,
                        [this](FeedPlace /*until*/, const ChangesView& changes) {
                            state_->board.apply(changes);
                        }},
                       settings.price_age_max}) {}

Client::~Client() = default;

bool Client::on_message(Instant now, NodeId from, Frame frame) {
    return state_->follower.on_message(now, from, frame);
}

Instant Client::on_tick(Instant now) { return state_->follower.on_tick(now); }

void Client::set_opening(InstrumentId underlying, Price price) {
    state_->board.set_opening(underlying, price);
}

std::span<const Price> Client::prices() const { return state_->board.prices(); }

bool Client::has_ticked(InstrumentId id) const { return state_->board.has_ticked(id); }

Remark Client::remark_on(InstrumentId id) const { return state_->board.remark_on(id); }

InstrumentId Client::id_at(std::uint32_t index) const { return state_->board.id_at(index); }

FeedPlace Client::place() const { return state_->follower.place(); }

Instant Client::fresh_until() const {
    const auto proof = state_->follower.proof();
    return proof ? proof->alive_at + state_->age_max : Instant{};
}

Instant Client::complete_at() const {
    return state_->follower.proof().value_or(Proof{}).complete_at;
}

void Client::take_changed(std::vector<InstrumentId>& changed) {
    state_->board.take_changed(changed);
}

}  // namespace headroom::prices
