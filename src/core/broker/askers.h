// Answers the other logins that wait for an order's cancel. A mass cancel is among the askers of
// each of its orders, and is answered once the last has ended.
#pragma once

#include "broker/tickets.h"
#include "venue/logins.h"

namespace headroom::broker {

class Askers {
public:
    struct MassCancel {
        std::int32_t open = 0;
        std::int32_t cancelled = 0;
    };
    using Saved = std::vector<std::pair<Token, MassCancel>>;

    explicit Askers(venue::Logins& logins) : logins_(logins) {}

    void on_mass_cancel(const Token& token, std::size_t orders) {
        mass_cancels_[token].open += static_cast<std::int32_t>(orders);
    }

    // The order has ended with so many lots left.
    void answer_cancels(std::span<const Asker> askers, Price price, std::int32_t left) {
        const ReportKind kind = left > 0 ? ReportKind::cancelled : ReportKind::cancel_rejected;
        for (const Asker& asker : askers) {
            if (!mass_cancels_.contains(asker.token)) tell(asker, {asker.token, price, left, kind});
        }
    }

    // After its owner has been told.
    void count_for_mass_cancels(std::span<const Asker> askers, bool is_cancelled) {
        for (const Asker& asker : askers) {
            const auto found = mass_cancels_.find(asker.token);
            if (found == mass_cancels_.end()) continue;
            auto& [open, cancelled] = found->second;
            cancelled += is_cancelled ? 1 : 0;
            if (--open > 0) continue;
            tell(asker, {asker.token, {}, cancelled, ReportKind::mass_cancelled});
            mass_cancels_.erase(found);
        }
    }

    [[nodiscard]] Saved save() const { return {mass_cancels_.begin(), mass_cancels_.end()}; }
    void restore(const Saved& saved) { mass_cancels_ = {saved.begin(), saved.end()}; }

private:
    void tell(const Asker& asker, const Report& report) {
        if (const auto& session = logins_[asker.login].session) session->reports.push(report);
    }

    venue::Logins& logins_;
    std::map<Token, MassCancel> mass_cancels_;
};

}  // namespace headroom::broker
