// A gateway forgets ended orders by the million, and a report names only a token. So an exchange
// that reports a fill after its order's end first says whose order that was. No client sees this.
#pragma once

#include "base/units.h"

namespace headroom {

struct Reminder {
    static constexpr ReportKind kind{UINT8_MAX};

    Token token;
    AccountId account{};
    InstrumentId instrument{};
    VenueId venue = usual_venue;  // The gateway notes in `asker` where it came from.

    [[nodiscard]] Report as_report() const {
        return {token, Price{raw(instrument)}, static_cast<std::int32_t>(raw(account)), kind};
    }
    static Reminder in(const Report& report) {
        return {report.token, static_cast<AccountId>(report.quantity),
                static_cast<InstrumentId>(report.price.micros), static_cast<VenueId>(report.asker)};
    }
};

}  // namespace headroom
