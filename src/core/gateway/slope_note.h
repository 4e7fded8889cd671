// The slope that one account's open orders may have here beyond what the gateway holds for them.
//
// It grows only with the ledger's word, and shrinks without. Both are running totals, so a word
// that crosses a return can't bring back what was returned.
#pragma once

#include "protocol/budget.h"

namespace headroom::gateway {

class SlopeNote {
public:
    [[nodiscard]] double amount() const { return std::max(to_double(noted_ - returned_), 0.0); }
    [[nodiscard]] Total asked() const { return asked_; }
    [[nodiscard]] Total returned() const { return returned_; }

    // The ones that give a bool are true if they have changed anything.
    bool on_noted(Total noted) {
        if (noted - noted_ <= Money{} || asked_ - noted < Money{}) return false;
        noted_ = noted;
        return true;
    }
    void on_need(double needed) { needed_ = needed; }
    // For an order that was refused. It counts until the second trim() from now.
    void on_wish(double needed) { wished_ = std::max(wished_, needed); }
    bool ask() {
        if (wanted() <= to_double(asked_ - returned_)) return false;
        const Money more = with_margin(wanted()) - (asked_ - returned_);
        asked_ += more;
        return more != Money{};
    }
    bool trim() {
        const double most = wanted();
        wished_ = 0;
        if (2 * most >= to_double(asked_ - returned_)) return false;
        returned_ += (asked_ - returned_) - with_margin(most);
        return true;
    }

private:
    [[nodiscard]] double wanted() const { return std::max({needed_, wished_, 0.0}); }
    // Each change is a record in the journal, and may be new terms for every gateway.
    [[nodiscard]] static Money with_margin(double amount) {
        return money_above(std::min(1.25 * amount, to_double(money_max)));
    }

    double needed_ = 0;
    double wished_ = 0;
    Total asked_;
    Total noted_;
    Total returned_;
};

}  // namespace headroom::gateway
