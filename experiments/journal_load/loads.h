// Nodes that append at a steady rate and time each entry until it is saved.
#pragma once

#include <atomic>
#include <deque>

#include "journal/journal.h"

namespace headroom::journal {

class Stopwatch {
public:
    // Nothing before `from` is counted.
    Stopwatch(Instant from, std::vector<Duration>& times) : from_(from), times_(times) {}

    void appended(Instant now, Index index) { waiting_.emplace_back(index, now); }
    void saved(Instant now, Index index) {
        for (; !waiting_.empty() && waiting_.front().first <= index; waiting_.pop_front()) {
            const Instant appended_at = waiting_.front().second;
            if (appended_at >= from_) times_.push_back(now - appended_at);
        }
    }
    void abandon() { waiting_.clear(); }

private:
    Instant from_;
    std::vector<Duration>& times_;
    std::deque<std::pair<Index, Instant>> waiting_;
};

// It makes up for late ticks, so the offered load does not depend on the system.
class Pace {
public:
    Pace(Duration interval, std::size_t bytes) : interval_(interval), entry_(bytes, 'x') {}

    template <class Target>
    Instant feed(Instant now, Target& target, Stopwatch& stopwatch) {
        if (due_ == Instant{}) due_ = now;
        for (; due_ <= now; due_ += interval_) stopwatch.appended(now, target.append(now, entry_));
        stopwatch.saved(now, target.saved());
        return due_;
    }

private:
    Duration interval_;
    Buffer entry_;
    Instant due_;
};

class GatewayLoad final : public Node {
public:
    GatewayLoad(std::unique_ptr<Writer> writer, Pace pace, Stopwatch stopwatch)
        : writer_(std::move(writer)), pace_(std::move(pace)), stopwatch_(std::move(stopwatch)) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        writer_->on_message(now, from, frame);
    }
    Instant on_tick(Instant now) override {
        writer_->on_tick(now);
        return pace_.feed(now, *writer_, stopwatch_);
    }

private:
    std::unique_ptr<Writer> writer_;
    Pace pace_;
    Stopwatch stopwatch_;
};

// One replica of shard 0. Its state is 20 MB of nothing.
class ShardLoad final : public Node, private StateMachine {
public:
    ShardLoad(Host& host, Disk& disk, const Settings& settings, std::uint32_t node, Pace pace,
              Stopwatch stopwatch, std::atomic<Instant>& elected_at)
        : pace_(std::move(pace)),
          stopwatch_(std::move(stopwatch)),
          elected_at_(elected_at),
          replica_(make_replica(host, disk, settings, node, 0, *this)) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        replica_->on_message(now, from, frame);
    }
    Instant on_tick(Instant now) override {
        replica_->on_tick(now);
        return leading_ ? pace_.feed(now, *replica_, stopwatch_) : now + 500us;
    }

private:
    void apply(Instant /*now*/, Index /*index*/, Bytes /*entry*/) override {}
    [[nodiscard]] bool checkpoint_part(std::size_t part, Buffer& out) const override {
        out.resize(out.size() + 200'000);
        return part == 99;
    }
    void restore(Instant /*now*/, Bytes /*checkpoint*/) override {}
    void on_elected(Instant now, std::uint64_t /*epoch*/) override {
        leading_ = true;
        elected_at_ = now;
    }
    void on_deposed() override {
        leading_ = false;
        stopwatch_.abandon();
    }

    Pace pace_;
    Stopwatch stopwatch_;
    std::atomic<Instant>& elected_at_;
    bool leading_ = false;
    std::unique_ptr<Replica> replica_;
};

}  // namespace headroom::journal
