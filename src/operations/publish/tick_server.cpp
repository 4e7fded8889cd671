#include "publish/tick_server.h"

#include "protocol/day_start.h"

namespace headroom::publish {
namespace {

constexpr Duration first_warning = 2s;
constexpr Duration warning_interval = 10s;
constexpr std::size_t symbols_named_max = 5;
constexpr Duration revisited_interval = 500ms;
// Under the time for which a command waits for a silent feed. See ledger::OwnFeeds.
constexpr Duration unfollowed_max = 1s;
// A ledger repeats its lesson twice in this time.
constexpr Duration return_time = 600ms;

}  // namespace

TickServer::TickServer(Host& host, Inbox& inbox, NameChecks& checks, const Settings& settings,
                       std::uint32_t index)
    : host_(host), inbox_(inbox), checks_(checks), settings_(settings), index_(index) {
    begin_tape();
}

void TickServer::begin_tape() {
    source_ = std::make_unique<prices::Source>(host_, settings_, index_);
    is_whole_ = false;
}

// The silence is the caller's own, so a source that has stalled stops trading as a dead feed does.
void TickServer::on_message(Instant now, NodeId from, Frame frame) {
    if (source_->on_message(now, from, frame)) {
        const prices::Stamp taught = source_->tape.digest().swings.stamp;
        if (taught != prices::Stamp{} && std::exchange(edition_, taught.edition) != taught.edition)
            inbox_.hear_of(edition_);
        return;
    }
    host_.dispatch<prices::Ping>(frame,
                                 [&](const prices::Ping& ping) { on_ping(now, from, ping); });
    host_.dispatch<FeedQuery>(frame, [&](const FeedQuery&) {
        host_.send(from, is_whole_ ? source_->view(now, proof()) : FeedView{});
    });
}

// While a relay was out of touch, it may have had volatilities from another feed.
void TickServer::on_ping(Instant now, NodeId from, const prices::Ping& ping) {
    Relay& relay = relays_[from];
    if (from.role == Role::prices && relay.follower == ping.follower &&
        now - relay.heard_at > settings_.price_age_max) {
        lesson_due_at_ = relay.back_until = now + return_time;
        doubt_volatilities(now);
    }
    const bool has_had_another =
        ping.held != FeedPlace{} && ping.held.life != source_->tape.place().life;
    if (relay.check == 0 || relay.follower != ping.follower ||
        (now < relay.back_until && has_had_another))
        relay = {ping.follower, ++checks_.asked};
    relay.heard_at = now;
    if (is_whole_ && checked_ >= relay.check) source_->on_ping(now, from, ping, proof());
}

// Cut off from shard 0, it can't tell which volatilities an operator has replaced. So it vouches
// for nothing since.
void TickServer::doubt_volatilities(Instant now) {
    const Instant followed_at = checks_.followed_at;
    if (now - followed_at > unfollowed_max &&
        inbox_.may_be_outdated_by(now < lesson_due_at_ ? UINT32_MAX : edition_))
        complete_at_ = std::min(complete_at_, followed_at);
}

Instant TickServer::on_tick(Instant now) {
    if (now >= taken_at_ + settings_.tick) take_ticks(now);
    const Instant next = is_whole_ ? source_->publish(now, proof()) : Instant::max();
    return std::min(next, taken_at_ + settings_.tick);
}

void TickServer::take_ticks(Instant now) {
    taken_at_ = now;
    checked_ = checks_.done.load();
    if (!is_whole_ && now >= check_at_) check_whole(now);
    const Inbox::Taken taken = inbox_.take_ticks(ticks_);
    if (taken.voids_rest) {
        host_.log(Severity::warning, "the cluster has other instruments now, as after a restore");
        begin_tape();
    }
    complete_at_ = taken.alive_at;
    doubt_volatilities(now);
    if (complete_at_ != taken.alive_at && now >= std::max(warn_at_, lesson_due_at_)) {
        warn_at_ = now + warning_interval;
        host_.log(Severity::warning,
                  "this feed's prices don't count until shard 0 has told it the new contracts");
    }
    source_->append(now, ticks_);
    if (now >= tell_at_) tell_revisited(now);
}

void TickServer::tell_revisited(Instant now) {
    tell_at_ = now + revisited_interval;
    const PricesRevisited word{inbox_.revisited()};
    for (std::uint32_t index = 0; index < settings_.topology.ledgers && !word.superseded.empty();
         ++index)
        host_.send({Role::ledger, index}, word);
}

// An answer vouches for every price. For one that this feed has not given, a node would use what
// it heard before the feed restarted, or the one in the founding files.
void TickServer::check_whole(Instant now) {
    check_at_ = now + prices::snapshot_interval;
    std::vector<std::string> unpriced = inbox_.unpriced();
    is_whole_ = checked_ != 0 && unpriced.empty();
    if (warn_at_ == Instant{}) warn_at_ = now + first_warning;
    if (is_whole_ || now < warn_at_) return;
    warn_at_ = now + warning_interval;
    if (checked_ == 0) {
        return host_.log(Severity::warning, "nothing trades until shard 0 has told the symbols");
    }
    const std::size_t count = unpriced.size();
    unpriced.resize(std::min(count, symbols_named_max));
    host_.log(
        Severity::warning,
        fmt::format("nothing trades until every stock and future has a price; {} without: {}{}",
                    count, fmt::join(unpriced, ", "), count > unpriced.size() ? ", ..." : ""));
}

}  // namespace headroom::publish
