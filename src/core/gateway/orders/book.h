// One account's open orders, as a sweep sees them. It belongs to Claims.
#pragma once

#include "gateway/orders/rows.h"
#include "gateway/stretch_classes.h"
#include "gateway/tuning.h"

namespace headroom::gateway {

struct alignas(64) Book {
    Rows rows;
    double swept = 0;  // What its orders had risen at the last sweep.
    double gross = 0;  // The most that a stretch of one can add to that.
    float raised = 0;  // What they hold above their tokens.
    std::uint16_t remarked_at_move = 0;
    std::uint16_t listed_in = 0;  // A bit for each class.
    std::uint8_t stretch_class = 0;
    std::uint8_t padded_class = 0;  // Their pads alone bear its stretch.
    std::uint8_t markings = 0;      // Since it was last scarce, until it is padded.
    bool is_queued : 1 = false;
    bool has_options : 1 = false;

    [[nodiscard]] bool is_in(std::size_t list) const {
        return stretch_class == list && !rows.empty();
    }
    [[nodiscard]] bool is_padded() const { return markings >= tuning::markings_unpadded; }
    [[nodiscard]] double reserve_in(std::size_t stretch_class) const {
        return stretch_class <= padded_class ? 0 : StretchClasses::stretches[stretch_class] * gross;
    }
};
static_assert(sizeof(Book) == 64);

}  // namespace headroom::gateway
