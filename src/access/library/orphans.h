// The orders of ended incarnations that an embedding program has asked to follow.
#pragma once

#include "config/cluster_file.h"
#include "gateway/checker.h"
#include "lookup/follower.h"
#include "lookup/lookup.h"

namespace headroom::library {

class Orphans final : private Listener {
public:
    // Throws std::runtime_error if the records can't be asked.
    Orphans(const config::ClusterFile& file, lookup::ExchangeOf exchange_of);

    void follow(const Order& order, const Answer& answer, std::span<const Report> heard) {
        follower_.resume(order, answer, heard);
    }
    // In place of Checker::poll.
    std::size_t poll(gateway::Checker& checker, Incarnation present, Listener& listener);

private:
    void on_answer(const Order& order, const Answer& answer) override {
        listener_->on_answer(order, answer);
    }
    void on_acknowledged(std::uint64_t serial) override { listener_->on_acknowledged(serial); }
    void on_restart(Incarnation incarnation) override { listener_->on_restart(incarnation); }
    void on_report(const Report& report) override {
        // Of an ended incarnation's order, only the answer to a cancel comes this way.
        const auto from =
            report.token.incarnation == present_ ? std::nullopt : std::optional(Connection{});
        if (follower_.on_report(report, from)) listener_->on_report(report);
    }

    std::unique_ptr<lookup::Lookup> lookup_;
    lookup::Follower follower_;
    Listener* listener_ = nullptr;
    Incarnation present_{};
    Instant ask_at_;
};

}  // namespace headroom::library
