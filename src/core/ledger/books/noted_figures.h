// What leaders have learnt from the market, and a successor can't learn from its first prices.
#pragma once

#include <cmath>
#include <map>
#include <set>
#include <utility>

#include "protocol/rules.h"
#include "records/figure_courses.h"
#include "records/shard_records.h"

namespace headroom::ledger {

struct NotedFigures {
    std::vector<float> beliefs;  // By index, and NaN for none. See records::BeliefsNoted.
    // These two are as in records::StocksFollowed.
    std::map<InstrumentId, Price> followed;
    std::map<InstrumentId, Price> outlived;
    std::vector<InstrumentId> doubted_closes;  // Ascending.
    std::map<InstrumentId, Price> at_close;    // See ShardView::at_close.
    std::map<InstrumentId, records::Guess> guesses;
    std::map<InstrumentId, float> interims;  // See records::InterimsNoted.
    std::set<AccountId> suspects;            // See records::SuspicionNoted.
    // These three are as in records::CoursesNoted. The first is by index.
    std::map<std::uint32_t, records::Course> courses;
    std::map<InstrumentId, records::Discount> discounts;
    std::uint64_t feed_life = 0;
    std::map<InstrumentId, records::Anchor> anchors;
    std::uint32_t anchors_edition = 0;
    std::vector<UnderlyingPrice> before_closes;  // See records::CloseStepsNoted.

    void take(const records::AnchorsNoted& record) {
        if (std::exchange(anchors_edition, record.edition) != record.edition) anchors.clear();
        for (const records::Anchor& each : record.anchors) {
            anchors[each.underlying] = each;
            if (each.price == Price{}) anchors.erase(each.underlying);
        }
    }
    [[nodiscard]] records::AnchorsNoted all_anchors() const {
        records::AnchorsNoted record{anchors_edition};
        for (const auto& [id, anchor] : anchors) record.anchors.push_back(anchor);
        return record;
    }
    [[nodiscard]] const records::Anchor* anchor_of(InstrumentId id, std::uint32_t edition) const {
        const auto found = anchors.find(id);
        return edition == anchors_edition && found != anchors.end() ? &found->second : nullptr;
    }
    void take(const records::CoursesNoted& record) {
        feed_life = record.feed_life;
        for (const records::Course& each : record.courses)
            courses[index_of(each.instrument)] = each;
        for (const records::Discount& each : record.discounts) {
            discounts[each.option] = each;
            if (each.most == 0) discounts.erase(each.option);
        }
    }
    [[nodiscard]] records::CoursesNoted all_courses() const {
        records::CoursesNoted record{.feed_life = feed_life};
        for (const auto& [index, course] : courses) record.courses.push_back(course);
        for (const auto& [id, each] : discounts) record.discounts.push_back(each);
        return record;
    }
    // Earlier releases noted a belief and an interim figure, and not the `stated` one.
    [[nodiscard]] std::optional<records::Course> course_of(InstrumentId id, float stated) const {
        if (const auto found = courses.find(index_of(id));
            found != courses.end() && found->second.instrument == id) {
            return found->second;
        }
        const std::optional<float> belief = belief_in(id);
        if (!belief) return std::nullopt;
        records::Course course{.instrument = id, .stated = stated, .stays = {{*belief, *belief}}};
        if (const auto found = interims.find(id); found != interims.end())
            course.stays.push_back({found->second, found->second});
        return course;
    }
    [[nodiscard]] std::optional<float> belief_in(InstrumentId id) const {
        if (index_of(id) >= beliefs.size() || std::isnan(beliefs[index_of(id)])) return {};
        return beliefs[index_of(id)];
    }
    [[nodiscard]] bool has_come_to(InstrumentId id, Price price) const {
        const auto found = followed.find(id);
        return found != followed.end() && found->second == price;
    }
    // The stocks that have traded away from their superseded prices.
    [[nodiscard]] std::vector<InstrumentId> live_stocks() const {
        std::vector<InstrumentId> stocks;
        for (const auto& [id, price] : outlived) stocks.push_back(id);
        return stocks;
    }

    [[nodiscard]] Lore lore() const {
        Lore all;
        for (const auto& [id, each] : guesses) all.estimates.push_back({id, each.move, each.price});
        for (const auto& [id, each] : discounts) all.discounts.push_back({id, each.most});
        return all;
    }
};

}  // namespace headroom::ledger
