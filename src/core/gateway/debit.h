// An order's charge, taken off the Board. It goes back by itself unless the order is approved.
#pragma once

#include <utility>

#include "gateway/board.h"

namespace headroom::gateway {

class Debit {
public:
    Debit() = default;
    Debit(AccountLine& line, Money charge)
        : line_(&line), charge_(charge), before_{line.free_micros.fetch_sub(charge.micros)} {}
    ~Debit() {
        if (line_ != nullptr) line_->free_micros.fetch_add(charge_.micros);
    }
    Debit(const Debit&) = delete;
    Debit& operator=(const Debit&) = delete;

    [[nodiscard]] bool is_held() const { return line_ != nullptr; }
    // What was free until this was taken.
    [[nodiscard]] Money before() const { return before_; }
    // From an attempt that has passed. Whatever this held goes back when `attempt` ends.
    void take_over(Debit& attempt) {
        std::swap(line_, attempt.line_);
        std::swap(charge_, attempt.charge_);
        std::swap(before_, attempt.before_);
    }
    // The order is approved, and the agent will book its charge.
    void keep() { line_ = nullptr; }

private:
    AccountLine* line_ = nullptr;
    Money charge_;
    Money before_;
};

}  // namespace headroom::gateway
