#include "publish/tick_server.h"

#include "protocol/day_start.h"

namespace headroom::publish {
namespace {

constexpr Duration first_warning = 2s;
constexpr Duration warning_interval = 10s;
constexpr std::size_t symbols_named_max = 5;
constexpr Duration revisited_interval = 500ms;

}  // namespace

TickServer::TickServer(Host& host, Inbox& inbox, NameChecks& checks, Duration tick,
                       std::uint32_t ledgers, Duration price_age_max)
    : host_(host),
      inbox_(inbox),
      checks_(checks),
      tick_(tick),
      ledgers_(ledgers),
      price_age_max_(price_age_max) {
    begin_tape();
}

void TickServer::begin_tape() {
    source_ = std::make_unique<prices::Source>(host_, price_age_max_);
    is_whole_ = false;
}

// The silence is the caller's own, so a source that has stalled stops trading as a dead feed does.
void TickServer::on_message(Instant now, NodeId from, Frame frame) {
    if (source_->on_scales(frame)) return;
    host_.dispatch<prices::Ping>(frame, [&](const prices::Ping& ping) {
        Relay& relay = relays_[from];
        if (relay.check == 0 || relay.follower != ping.follower)
            relay = {ping.follower, ++checks_.asked};
        if (is_whole_ && checked_ >= relay.check)
            source_->publisher.on_ping(now, from, ping,
                                       {std::min(now, publish_at_ - tick_), complete_at_});
    });
}

Instant TickServer::on_tick(Instant now) {
    if (now < publish_at_) return publish_at_;
    checked_ = checks_.done.load();
    if (!is_whole_ && now >= check_at_) check_whole(now);
    const Inbox::Taken taken = inbox_.take_ticks(ticks_);
    if (taken.voids_rest) {
        host_.log(Severity::warning, "the cluster has other instruments now, as after a restore");
        begin_tape();
    }
    complete_at_ = taken.alive_at;
    source_->survey.append(now, ticks_);
    if (is_whole_) source_->publisher.publish(now, {now, complete_at_});
    if (now >= tell_at_) tell_revisited(now);
    return publish_at_ = now + tick_;
}

void TickServer::tell_revisited(Instant now) {
    tell_at_ = now + revisited_interval;
    const PricesRevisited word{inbox_.revisited()};
    for (std::uint32_t index = 0; index < ledgers_ && !word.superseded.empty(); ++index)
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
