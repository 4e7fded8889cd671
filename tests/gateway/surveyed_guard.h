// A PriceGuard whose prices first pass the feed's own meter, as they do in a cluster.
#pragma once

#include "gateway/price_guard.h"
#include "prices/swing_meter.h"

namespace headroom::gateway {

struct FeedsWord {
    prices::Digest digest;
};

class SurveyedGuard : public FeedsWord, public PriceGuard {
public:
    SurveyedGuard(Board& board, const Settings& settings) : PriceGuard(board, settings, digest) {}

    // With no place, it takes the next.
    Moved on_prices(std::span<const Price> ticks, std::span<const InstrumentId> changed,
                    FeedPlace place) {
        if (place == FeedPlace{}) place = {1, digest.swings.until.sequence + 1};
        PriceGuard::on_prices(ticks, {}, {place.life, place.sequence - 1});
        trails_.resize(underlyings().instruments());
        for (const InstrumentId id : changed) {
            prices::SwingMeter::Trail& trail = trails_[index_of(id)];
            const auto figure = static_cast<float>(to_double(ticks[index_of(id)]));
            if (underlyings().is_underlying(id)) {
                const model::Underlyings::Slot slot = underlyings().slot_of(id);
                trail.figure = mark(id).underlying;
                meter_.on_price(place.sequence, trail, figure, underlyings().scale(slot),
                                float_above(1 / classes().stride(slot)));
            } else {
                trail.figure = mark(id).volatility;
                meter_.on_volatility(place.sequence, trail, figure);
            }
        }
        meter_.mark(now_ += 1ms, place.sequence);
        digest.swings.until = place;
        meter_.fill(digest.swings);
        return PriceGuard::on_prices(ticks, changed, place);
    }

private:
    prices::SwingMeter meter_;
    std::vector<prices::SwingMeter::Trail> trails_;
    Instant now_;
};

}  // namespace headroom::gateway
