// The one judge of which prices and volatilities are in doubt, for a shard's accounts.
//
// Until it has lasted, a false print looks like a real move. So a figure's course is kept as a list
// of stays: it begins a new one with each sudden step, and may truly be at any that it has left in
// the last `gain_wait`. A step back to the first of those ends all that came after it. The others
// are in doubt themselves, so a step back to one of them ends only what was brief beside it. It
// may also be where a second feed has it, for as long as that one says so. See
// journal/one-rule-for-doubt.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "ledger/books/noted_figures.h"
#include "ledger/prices/slopes.h"
#include "model/figures.h"

namespace headroom::ledger {

// By the width of a figure's span. Each grade has the effects of those before it too.
enum class Grade : std::uint8_t {
    none,
    sudden,  // What an account gains by all such figures together is no room.
    wide,    // The room must hold anywhere in the span, so that its gain hides no loss either.
    jump,    // Orders are charged at the worst of the span, and blocks must hold at the best.
};

struct Doubt {
    Grade grade = Grade::none;
    FigureSpan span;
    float left_from = 0;  // The last that it showed before the doubt began.
};

// `ticks` are by index.
class Doubts {
public:
    using Slot = model::Underlyings::Slot;

    void resize(std::size_t instruments) { entries_.resize(instruments); }
    void add(InstrumentId id, const Contract& contract, Slot slot);
    // A figure that an operator states counts as one that has lasted.
    void revise(InstrumentId id, const Contract& contract, Price tick);
    void inherit(const NotedFigures& noted);
    // Call it once the ticks are fresh. Until then it ignores them, as they may be older than what
    // it has inherited.
    void begin(const Reference& reference, std::span<const Price> ticks, std::uint64_t feed_life);
    [[nodiscard]] bool has_begun() const { return has_begun_; }

    // Call it before each batch of ticks.
    void on_feed(std::uint64_t life) {
        if (!has_begun_ || std::exchange(feed_life_, life) == life) return;
        for (Figure& figure : figures_) figure.awaits_feed = true;
    }
    // Whether the present feed has given the figure itself. Call it after on_figure().
    void set_given(std::uint32_t index, bool is_given) {
        if (find(index) != nullptr) edit(index).awaits_feed = !is_given;
    }
    void on_figure(std::uint32_t index, float figure) {
        if (has_begun_) see(index, figure);
    }
    // All the figures of a second feed that may be a sudden step from the present ones, by index.
    using Disputes = boost::unordered_flat_map<std::uint32_t, float>;
    [[nodiscard]] bool dispute(Disputes disputes);  // True if any span has changed.
    [[nodiscard]] const Disputes& disputes() const { return disputes_; }  // Those that are.
    // Steps are stamped with this.
    void set_wall_clock(std::int64_t wall_ns) { wall_ns_ = wall_ns; }
    // When this leader first saw the figure about where it is, if it is in doubt.
    [[nodiscard]] std::int64_t arrived_wall_ns(std::uint32_t index) const {
        return figure_at(index).arrived_wall_ns;
    }
    // Whether it has just leapt, or turned round, from a figure in doubt that stood long enough to
    // be read. A word that was given then may be about either.
    [[nodiscard]] bool has_just_leapt(std::uint32_t index, std::int64_t given_wall_ns) const;
    [[nodiscard]] bool is_about(std::uint32_t index, float figure) const {
        return figure_at(index).scale.is_near(figure, last(index), model::sudden_ranges);
    }
    // The figure that it saw last is true.
    void confirm(std::uint32_t index);
    // A doubt of it is to begin at this figure, and to forget all others that it has left.
    void doubt_from(std::uint32_t index, float stated);
    // Looks at the next few figures. One that can't be trusted now begins its wait again.
    void age(Instant now, Duration wait, auto can_be_trusted) {
        if (now < age_at_) return;
        age_at_ = now + age_interval;
        const std::size_t count = std::max(aged_at_once, figures_.size() / ages_per_round_max);
        for (std::size_t left = std::min(count, figures_.size()); left > 0; --left) {
            const InstrumentId id = figures_[next_aged_++ % figures_.size()].id;
            age_figure(now, wait, index_of(id), has_begun_ && can_be_trusted(id));
        }
    }
    // What has changed for a successor, and for gateways. The spans are appended.
    [[nodiscard]] records::CoursesNoted take_news(std::vector<InstrumentSpan>& spans);
    // Appends the spans of so many figures from `place` on that have left their contracts', and of
    // at least this grade. Gives the place to go on from, or at the end the number of instruments.
    std::uint32_t list_spans(std::uint32_t place, std::size_t count, Grade least,
                             std::vector<InstrumentSpan>& spans) const;

    void prefetch(InstrumentId id) const {
        if (has_any(Grade::sudden)) prefetch_item(figures_, entries_[index_of(id)].place);
    }
    // With its present figure, which this may have yet to see.
    [[nodiscard]] Doubt of(InstrumentId id, float figure) const {
        const Figure* known = find(index_of(id));
        return known != nullptr ? doubt_of(*known, figure)
                                : doubt_of(unticked(index_of(id)), figure);
    }
    // With the last figure of each stay that it has left, the latest first.
    void for_each_left(InstrumentId id, auto visit) const {
        const auto past = past_.find(index_of(id));
        if (past == past_.end()) return;
        for (auto each = past->second.rbegin(); each != past->second.rend(); ++each)
            visit(each->stay.last);
    }
    [[nodiscard]] float lasted(InstrumentId id) const {
        return figure_at(index_of(id)).left.lasted;
    }
    // Whether a figure that it has had is a sudden step from the last that lasted, and in doubt.
    [[nodiscard]] bool is_step_to(InstrumentId id, float figure) const {
        const Figure& known = figure_at(index_of(id));
        return known.grade != Grade::none &&
               !known.scale.is_near(known.left.lasted, figure, model::sudden_ranges);
    }
    // Whether a price that it has had is by itself a jump from the last that lasted.
    [[nodiscard]] bool is_jump_to(InstrumentId underlying, Price price) const;
    // What this leader or an earlier one saw last.
    [[nodiscard]] float last(std::uint32_t index) const { return figure_at(index).stay.last; }
    // An operator has stated an option's volatility since the feed's last word.
    [[nodiscard]] bool is_restated(std::uint32_t index) const {
        return figure_at(index).is_restated;
    }
    // The underlyings, and the options that have had a tick under this leader or an earlier one.
    [[nodiscard]] bool has_heard(std::uint32_t index) const { return find(index) != nullptr; }
    void for_each_heard(auto visit) const {
        for (const Figure& figure : figures_) visit(figure.id);
    }
    // Whether any figure has at least this grade.
    [[nodiscard]] bool has_any(Grade least) const { return at_least_[raw(least)] != 0; }
    // Most prices are in doubt, as no stray prints would leave them.
    [[nodiscard]] bool is_market_wide() const {
        return prices_in_doubt_ > std::max<std::size_t>(least_losses_.size() / 2, 1);
    }
    // The same, for the whole market or this sector.
    [[nodiscard]] bool is_sector_wide(std::uint32_t sector) const {
        return is_market_wide() ||
               (sector < sectors_.size() &&
                sectors_[sector].in_doubt > std::max(sectors_[sector].names / 2, 1));
    }
    // It grows whenever a wide span or a jump begins, changes or ends.
    [[nodiscard]] std::uint64_t version() const { return version_; }
    [[nodiscard]] bool has_price_changed(Slot slot, std::uint64_t since_version) const {
        return price_versions_[slot] > since_version;
    }
    [[nodiscard]] bool has_volatility_changed(std::uint32_t index,
                                              std::uint64_t since_version) const {
        return index < volatility_versions_.size() && volatility_versions_[index] > since_version;
    }

    // As Slopes::drift_of(), with no credit for what prices with wide spans have gained.
    [[nodiscard]] Slopes::Drift drift_of(std::span<const Slopes::Block> blocks,
                                         const float* prices) const {
        return Slopes::drift_of(blocks, prices,
                                has_any(Grade::wide) ? least_losses_.data() : nullptr);
    }

private:
    static constexpr std::size_t aged_at_once = 256;
    static constexpr std::size_t ages_per_round_max = 1024;
    static constexpr Duration age_interval = 4ms;
    static constexpr Slot no_slot = UINT32_MAX;
    static constexpr Instant unstamped = Instant::max();  // Until age() next comes to it.

    struct alignas(64) Figure {
        InstrumentId id{};
        Slot slot = no_slot;  // Of an underlying.
        model::Scale scale;
        float stated = 0;
        records::Stay stay;
        FigureSpan left;      // Of its earlier stays, and the start of this one.
        float left_from = 0;  // As in Doubt.
        float noted = 0;      // What a successor, and gateways, have for `stay.last`.
        float told = 0;
        Instant since = unstamped;  // In doubt: since it left its first stay.
        std::int64_t arrived_wall_ns = 0;
        Duration stood{};  // In this stay, before it last arrived.
        std::int64_t shown_until_wall_ns = 0;
        float shown = 0;  // The last in doubt that stood long enough to be read.
        std::uint32_t sector = 0;
        Grade grade = Grade::none;
        bool spans_restart = false;  // These two are as in records::Course.
        bool is_restated = false;
        bool is_disputed = false;
        bool takes_turns = false;    // In this doubt, a step back has ended nothing.
        bool awaits_feed = false;    // A feed has started since it was last given.
        bool is_superseded = false;  // It has not changed since another was stated.
        bool is_noted = false;       // Ever.
        bool is_due = false;         // To be noted,
        bool has_news = false;       // and told.
    };
    struct LeftStay {
        records::Stay stay;
        Instant left_at = unstamped;
        Duration stood{};  // As far as this leader has seen.
    };

    struct Sector {
        int names = 0;
        int in_doubt = 0;
    };

    // Most options never have a tick, and so no Figure.
    struct Entry {
        static constexpr std::uint32_t none = (1 << 23) - 1;

        float stated = 0;
        std::uint32_t place : 23 = none;
        std::uint32_t generation : 9 = 0;
    };

    [[nodiscard]] const Figure* find(std::uint32_t index) const {
        return entries_[index].place != Entry::none ? &figures_[entries_[index].place] : nullptr;
    }
    [[nodiscard]] Figure unticked(std::uint32_t index) const;
    [[nodiscard]] Figure figure_at(std::uint32_t index) const {
        return find(index) != nullptr ? *find(index) : unticked(index);
    }
    // It makes the Figure if there is none, which moves the others.
    Figure& edit(std::uint32_t index);
    // Against the last figure alone, a print could creep.
    [[nodiscard]] static bool is_step(const Figure& known, float figure) {
        const auto is_near = [&](float from, float to) {
            return known.scale.is_near(from, to, model::sudden_ranges);
        };
        const auto [first, last] = known.stay;
        return !is_near(first, figure) || !(is_near(last, figure) || is_near(figure, last));
    }
    [[nodiscard]] static Doubt doubt_of(const Figure& known, float figure) {
        if (known.grade == Grade::none && !is_step(known, figure))
            return {Grade::none, FigureSpan::at(figure)};
        const FigureSpan span = known.left.with(known.stay.last).with(figure);
        return {grade_of(known, span), span,
                known.grade == Grade::none ? known.stay.last : known.left_from};
    }
    void inherit(std::uint32_t index, const NotedFigures& noted);
    void see(std::uint32_t index, float value);
    void step(std::uint32_t index, float value);
    void age_figure(Instant now, Duration wait, std::uint32_t index, bool is_trusted);
    void restart_at(std::uint32_t index, float value);
    void on_stays_changed(std::uint32_t index);
    void set_grade(Figure& figure, Grade grade);
    void count_in_sector(const Figure& figure, int times);
    void note_change(const Figure& figure);
    // Of a figure that has left a stay.
    [[nodiscard]] static Grade grade_of(const Figure& figure, FigureSpan span) {
        if (figure.scale.exceeds(span, model::jump_ranges)) return Grade::jump;
        const bool is_wide = figure.spans_restart || figure.is_disputed ||
                             figure.scale.exceeds(span, model::wide_ranges);
        return is_wide ? Grade::wide : Grade::sudden;
    }
    void make_due(std::uint32_t index, bool is_pressing);
    [[nodiscard]] records::Course course_of(std::uint32_t index) const;

    std::vector<Entry> entries_;  // By index.
    std::vector<Figure> figures_;
    boost::unordered_flat_map<std::uint32_t, std::vector<LeftStay>> past_;  // Of those in doubt.
    Disputes disputes_;
    std::vector<float> least_losses_;                 // By slot, as Slopes::drift_of() takes them.
    std::vector<std::uint64_t> price_versions_;       // By slot.
    std::vector<std::uint64_t> volatility_versions_;  // By index.
    std::array<std::size_t, raw(Grade::jump) + 1> at_least_{};
    std::size_t prices_in_doubt_ = 0;
    std::vector<Sector> sectors_;
    std::vector<std::uint32_t> due_;
    std::uint64_t feed_life_ = 0;
    std::int64_t wall_ns_ = 0;
    bool has_begun_ = false;
    std::uint64_t version_ = 0;
    std::size_t next_aged_ = 0;
    Instant age_at_;
};

}  // namespace headroom::ledger
