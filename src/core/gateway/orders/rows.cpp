#include "gateway/orders/rows.h"

#include "gateway/tuning.h"

namespace headroom::gateway {
namespace {

using Floats = float __attribute__((vector_size(32)));
using Words = std::uint32_t __attribute__((vector_size(32), may_alias));
using Fours = float __attribute__((vector_size(16)));
using Doubles = double __attribute__((vector_size(32)));

// Eight rows, field by field. A compiler does not find these shuffles by itself.
struct Block {
    static constexpr Words lane_bits{1, 4, 16, 64, 2, 8, 32, 128};  // Of the row in each lane.

    explicit Block(const Row* rows) {
        const auto* pairs = reinterpret_cast<const Words*>(rows);
        const Words early_front =
            __builtin_shufflevector(pairs[0], pairs[1], 0, 8, 1, 9, 4, 12, 5, 13);
        const Words late_front =
            __builtin_shufflevector(pairs[2], pairs[3], 0, 8, 1, 9, 4, 12, 5, 13);
        const Words early_back =
            __builtin_shufflevector(pairs[0], pairs[1], 2, 10, 3, 11, 6, 14, 7, 15);
        const Words late_back =
            __builtin_shufflevector(pairs[2], pairs[3], 2, 10, 3, 11, 6, 14, 7, 15);
        at = Floats(__builtin_shufflevector(early_front, late_front, 0, 1, 8, 9, 4, 5, 12, 13));
        split(__builtin_shufflevector(early_front, late_front, 2, 3, 10, 11, 6, 7, 14, 15), mild,
              steep);
        split(__builtin_shufflevector(early_back, late_back, 0, 1, 8, 9, 4, 5, 12, 13), to_edge,
              credit);
        const Words last =
            __builtin_shufflevector(early_back, late_back, 2, 3, 10, 11, 6, 7, 14, 15);
        slot = last & ((1U << Row::slot_bits) - 1);
        is_padded = last & 1U << Row::slot_bits;
        is_order = last & 2U << Row::slot_bits;
    }
    static void split(const Words& both, Floats& lower, Floats& upper) {
        lower = Floats(both << 16);
        upper = Floats(both & 0xffff'0000);
    }
    // As Row::lack_at().
    void set_prices(const Floats& prices) {
        const Floats moved = prices - at;
        distance = Floats(Words(moved) & 0x7fff'ffff);
        const Floats either_way = mild * distance;
        beyond = steep * (to_edge - moved);
        lack = (either_way > beyond ? either_way : beyond) - credit;
        const auto size = Floats(Words(steep) & 0x7fff'ffff);
        steepest = mild > size ? mild : size;
    }

    Floats at, mild, steep, to_edge, credit, distance{}, beyond{}, lack{}, steepest{};
    Words slot, is_padded, is_order;
};

Fours add_halves(const Floats& all) {
    return __builtin_shufflevector(all, all, 0, 1, 2, 3) +
           __builtin_shufflevector(all, all, 4, 5, 6, 7);
}

auto add_four(const auto& all) { return (all[0] + all[2]) + (all[1] + all[3]); }

// The instruction for it is no faster on AMD's processors, nor on Intel's that are patched.
void gather(const float* table, const Words& slots, Floats& found) {
    for (int lane = 0; lane < 8; ++lane) found[lane] = table[slots[lane]];
}

}  // namespace

Rows::Sums Rows::sum_at(const float* prices) const {
    return model::vectorised([this, prices] {
        Doubles sums{};
        Floats surplus{};
        for (const Row *next = rows_, *end = rows_ + end_; next < end; next += block) {
            const auto* ahead = reinterpret_cast<const char*>(next) + array_bytes_max;
            prefetch_to_read(ahead);
            prefetch_to_read(ahead + cache_line_bytes);
            Block rows(next);
            Floats price;
            gather(prices, rows.slot, price);
            rows.set_prices(price);
            const Floats lack = rows.lack > 0 ? rows.lack : 0;
            sums += __builtin_convertvector(add_halves(lack), Doubles);
            surplus -= ((rows.to_edge == 0) & (rows.beyond < 0)) ? rows.beyond : 0;
        }
        return Sums{add_four(sums), add_four(add_halves(surplus))};
    });
}

Rows::Pads Rows::weigh_pads(const float* prices, const float* strides) const {
    return model::vectorised([this, prices, strides] {
        Floats borne = Floats{} + float{tuning::pad_strides_max};
        Words drifted{};
        for (const Row *next = rows_, *end = rows_ + end_; next < end; next += block) {
            Block rows(next);
            Floats price;
            Floats stride;
            gather(prices, rows.slot, price);
            gather(strides, rows.slot, stride);
            rows.set_prices(price);
            // That of a hole is no number, and so is never less.
            const Floats each = -rows.lack / (rows.steepest * stride);
            borne = each < borne ? each : borne;
            const Floats allowed =
                rows.is_padded != 0 ? float{tuning::padded_drift_max} * stride : 0;
            drifted |= Words((rows.distance > allowed) & (rows.mild > 0));
        }
        Pads pads{borne[0]};
        for (int lane = 0; lane < 8; ++lane) {
            pads.borne = std::min(pads.borne, borne[lane]);
            pads.have_drifted |= drifted[lane] != 0;
        }
        return pads;
    });
}

void Rows::choose(const float* prices, const float* strides, Bars bars,
                  std::vector<std::uint32_t>& chosen) const {
    model::vectorised([&, this] {
        const auto takes_all = Words{} - bars.takes_all;
        for (std::uint32_t first = 0; first < end_; first += block) {
            Block rows(rows_ + first);
            Floats price;
            Floats stride;
            gather(prices, rows.slot, price);
            gather(strides, rows.slot, stride);
            rows.set_prices(price);
            const Floats least = bars.least * stride;
            const auto lacks = Words(rows.lack > least * rows.steepest);
            // One that was marked at or through its price may have come to need less.
            const auto may_need_less =
                Words(rows.distance > least) & (takes_all | Words(rows.to_edge == 0));
            const auto has_drifted = Words(rows.distance > bars.drift_max * stride);
            const Words is_due = lacks | (rows.is_padded != 0 ? has_drifted : may_need_less);
            const Words bits = (rows.is_order != 0 ? is_due : 0) & Block::lane_bits;
            std::uint32_t all = 0;
            for (int lane = 0; lane < 8; ++lane) all |= bits[lane];
            for (; all != 0; all &= all - 1) {
                chosen.push_back(first + std::countr_zero(all));
                prefetch_to_read(owners_ + chosen.back());
            }
        }
    });
}

void Rows::grow(Arena& arena) {
    capacity_ = std::max(2 * capacity_, block);
    auto* rows =
        static_cast<Row*>(arena.resource()->allocate(capacity_ * sizeof(Row), cache_line_bytes));
    std::uninitialized_value_construct(std::uninitialized_copy_n(rows_, end_, rows),
                                       rows + capacity_);
    auto* owners = arena.make<Owner>(capacity_);
    std::copy_n(owners_, end_, owners);
    rows_ = rows;
    owners_ = owners;
}

}  // namespace headroom::gateway
