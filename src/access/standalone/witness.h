// For the bench, which records a standalone gateway's checks.
#pragma once

#include <array>

#include "headroom/gateway.h"

namespace headroom::standalone {

// It hears of each event before any client does, and of the answers that come at once too.
class Witness : public Listener {
public:
    virtual void on_label(const OrderId& id, const Labels& labels) = 0;
};

class Witnessed final : public Listener {
public:
    Witnessed(Witness& witness, Listener& listener) : both_{&witness, &listener} {}

    void on_answer(const Order& order, const Answer& answer) override {
        for (Listener* each : both_) each->on_answer(order, answer);
    }
    void on_acknowledged(std::uint64_t serial) override {
        for (Listener* each : both_) each->on_acknowledged(serial);
    }
    void on_report(const Report& report) override {
        for (Listener* each : both_) each->on_report(report);
    }
    void on_venue_fields(const Report& report, std::string_view fields) override {
        for (Listener* each : both_) each->on_venue_fields(report, fields);
    }
    void on_restart(Incarnation incarnation) override {
        for (Listener* each : both_) each->on_restart(incarnation);
    }

private:
    std::array<Listener*, 2> both_;
};

}  // namespace headroom::standalone
