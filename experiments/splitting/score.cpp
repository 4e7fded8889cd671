#include "score.h"

#include "central_books.h"
#include "traffic.h"
#include "venue/script.h"

namespace headroom::splitting {
namespace {

// `passes(order, free)` is asked only about an order that has room.
template <class Rule>
Tally play(const AccountStory& story, Rule&& passes) {
    CentralBooks books;
    Tally tally;
    Money limit;
    auto run = story.runs.begin();
    for (const Priced& each : story.orders) {
        const std::int64_t time_ns = each.order.time_us * 1000;
        for (; run != story.runs.end() && run->completed_us <= each.order.time_us; ++run) {
            books.complete(run->started_us * 1000, run->absorbed);
            limit = run->limit;
        }
        const Money free = limit - books.exposure_at(time_ns);
        const bool approved = each.charge <= free && passes(each, to_double(free));
        tally.count(to_double(each.charge), each.charge <= free, approved);
        if (!approved) continue;
        const venue::Script script = venue::unpack(each.order.venue_data);
        books.approve(time_ns,
                      {.quantity = each.order.quantity,
                       .life_us = script.life_us,
                       .fill_quantity = static_cast<std::int32_t>(script.fill_quantity)},
                      each.charge);
    }
    return tally;
}

// A budget, and the worth of the orders that fit in it.
struct Corner {
    double budget = 0;
    double worth = 0;
};

// Budget is best handed out along the concave hull of the sizes' distribution, steepest side first.
std::vector<Corner> hull_of(const AccountStory& story, bool by_charge) {
    std::vector<double> sizes;
    for (const Priced& each : story.orders) sizes.push_back(to_double(each.charge));
    std::sort(sizes.begin(), sizes.end());
    std::vector<Corner> hull{{}};
    double worth = 0;
    for (const double size : sizes) {
        worth += by_charge ? size : 1;
        for (; hull.size() > 1; hull.pop_back()) {
            const Corner& a = hull[hull.size() - 2];
            const Corner& b = hull.back();
            if ((b.worth - a.worth) * (size - a.budget) > (worth - a.worth) * (b.budget - a.budget))
                break;
        }
        hull.push_back({size, worth});
    }
    return hull;
}

// For each gateway and side of the hull, how much budget is handed out before that side's turn.
std::vector<double> turns_of(const std::vector<Corner>& hull, std::span<const Priced> orders) {
    std::array<double, gateways> counts{};
    for (const Priced& each : orders) ++counts[each.gateway];
    const std::size_t sides = hull.size() - 1;
    const auto width = [&](std::size_t side) { return hull[side + 1].budget - hull[side].budget; };
    std::vector<std::pair<double, std::size_t>> gains;
    for (std::size_t place = 0; place < gateways * sides; ++place) {
        const std::size_t side = place % sides;
        const double slope = (hull[side + 1].worth - hull[side].worth) / width(side);
        gains.emplace_back(-counts[place / sides] * slope, place);
    }
    std::sort(gains.begin(), gains.end());
    std::vector<double> turns(gains.size());
    double handed_out = 0;
    for (const auto& [gain, place] : gains) {
        turns[place] = handed_out;
        handed_out += width(place % sides);
    }
    return turns;
}

}  // namespace

void Tally::count(double order_charge, bool has_room, bool is_approved) {
    *this += {1,
              order_charge,
              1.0 * is_approved,
              order_charge * is_approved,
              1.0 * has_room,
              1.0 * (has_room && !is_approved)};
}

Tally& Tally::operator+=(const Tally& other) {
    orders += other.orders;
    charge += other.charge;
    approved += other.approved;
    approved_charge += other.approved_charge;
    had_room += other.had_room;
    denied_valid += other.denied_valid;
    return *this;
}

Tally play_ideal(const AccountStory& story) {
    return play(story, [](const Priced&, double) { return true; });
}

Tally play_oracle(const AccountStory& story, std::int64_t steady_us, bool by_charge) {
    const std::vector<Corner> hull = hull_of(story, by_charge);
    const Priced* const end = story.orders.data() + story.orders.size();
    const Priced* steady_end = story.orders.data();
    std::vector<double> turns;
    return play(story, [&](const Priced& each, double free) {
        if (&each >= steady_end) {
            steady_end = std::find_if(&each, end, [&](const Priced& later) {
                return later.order.time_us / steady_us != each.order.time_us / steady_us;
            });
            turns = turns_of(hull, {&each, steady_end});
        }
        const double size = to_double(each.charge);
        const auto corner = std::partition_point(hull.begin() + 1, hull.end(),
                                                 [&](const Corner& c) { return c.budget < size; });
        const std::size_t side = corner - hull.begin() - 1;
        return turns[each.gateway * (hull.size() - 1) + side] + size - hull[side].budget <= free;
    });
}

}  // namespace headroom::splitting
