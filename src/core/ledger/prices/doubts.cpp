#include "ledger/prices/doubts.h"

namespace headroom::ledger {
namespace {

using model::sudden_ranges;
using model::wide_ranges;

// A figure that wanders stays out of messages and the journal. A restarted feed takes over the
// noted volatilities, so those are kept about as near as `price_threshold` keeps a run's prices.
constexpr float ranges_untold = 0.1;
constexpr float volatility_ranges_unnoted = 0.02;
constexpr float disputed_ranges_untold = 0.02;  // As near, for a second feed's figure.
// A shock makes every figure sudden, and is no time to fill the links. Only wide ones are pressing.
constexpr std::size_t idle_notes_max = 32;
constexpr std::size_t courses_per_record = 4096;
// An operator needs so long to read a figure, and may take so long to confirm it.
constexpr Duration reading_time = 500ms;
constexpr Duration typing_time = 5s;
// Of two figures in doubt, the one that showed for so much less time was the false one.
constexpr int stray_print_one_in = 4;
constexpr Duration stood_if_trusted = 100'000h;

// Whether what showed for a while was false, beside a figure in doubt that had stood before it.
// Once two have taken turns, neither passes for a blip.
bool is_stray(Duration away, Duration stood, bool takes_turns) {
    return away <= stood / stray_print_one_in ||
           (!takes_turns && away <= std::min(2 * stood, reading_time));
}

}  // namespace

Doubts::Figure Doubts::unticked(std::uint32_t index) const {
    const float stated = entries_[index].stated;
    return {.id = instrument_id(index, entries_[index].generation),
            .stated = stated,
            .stay = {stated, stated},
            .left = FigureSpan::at(stated),
            .noted = stated,
            .told = stated};
}

Doubts::Figure& Doubts::edit(std::uint32_t index) {
    if (find(index) != nullptr) return figures_[entries_[index].place];
    entries_[index].place = figures_.size();
    return figures_.emplace_back(unticked(index));
}

void Doubts::add(InstrumentId id, const Contract& contract, Slot slot) {
    const std::uint32_t index = index_of(id);
    if (index >= entries_.size()) resize(index + 1);
    const float stated = model::stated_figure(contract);
    const std::uint32_t place = entries_[index].place;
    entries_[index] = {stated, place, generation_of(id)};
    if (contract.is_option() && place == Entry::none) return;
    least_losses_.resize(std::max<std::size_t>(least_losses_.size(), slot + 1), -HUGE_VALF);
    price_versions_.resize(least_losses_.size());
    disputes_.erase(index);
    set_grade(edit(index), Grade::none);
    count_in_sector(edit(index), -1);
    Figure& figure = edit(index) = unticked(index);
    figure.slot = contract.is_option() ? no_slot : slot;
    figure.sector = contract.sector;
    count_in_sector(figure, 1);
    figure.scale = model::Scale::of(contract);
    restart_at(index, stated);
}

void Doubts::revise(InstrumentId id, const Contract& contract, Price tick) {
    const std::uint32_t index = index_of(id);
    const float stated = model::stated_figure(contract);
    if (find(index) == nullptr && tick <= Price{}) return void(entries_[index].stated = stated);
    Figure& figure = edit(index);
    figure.scale = model::Scale::of(contract);
    count_in_sector(figure, -1);
    figure.sector = contract.sector;
    count_in_sector(figure, 1);
    if (figure.grade != Grade::none)
        set_grade(figure, grade_of(figure, figure.left.with(figure.stay.last)));
    if (std::exchange(figure.stated, stated) == stated) return;
    figure.noted = figure.told = stated;
    restart_at(index, stated);
    figure.awaits_feed = false;
    on_figure(index, model::figure_of(contract, tick));
    figure.is_superseded = figure.stay.last != stated;
    figure.is_restated = contract.is_option() && tick > Price{};
    if (figure.is_noted || figure.is_restated) make_due(index, /*is_pressing=*/true);
}

void Doubts::inherit(const NotedFigures& noted) {
    feed_life_ = noted.feed_life;
    for (const auto& [index, course] : noted.courses) inherit(index, noted);
    for (std::uint32_t index = 0; index < noted.beliefs.size(); ++index) {
        if (!std::isnan(noted.beliefs[index]) && !noted.courses.contains(index))
            inherit(index, noted);
    }
}

void Doubts::inherit(std::uint32_t index, const NotedFigures& noted) {
    if (index >= entries_.size()) return;
    const auto course = noted.course_of(figure_at(index).id, figure_at(index).stated);
    if (!course) return;
    Figure& figure = edit(index);
    figure.is_noted = true;
    if (course->stated != figure.stated) {
        figure.is_restated = figure.slot == no_slot;
        return make_due(index, /*is_pressing=*/true);
    }
    past_.erase(index);
    for (const records::Stay& stay : std::span(course->stays).first(course->stays.size() - 1)) {
        std::vector<LeftStay>& past = past_[index];
        past.push_back({.stay = stay, .stood = past.empty() ? stood_if_trusted : Duration{}});
    }
    figure.stay = course->stays.back();
    figure.arrived_wall_ns = wall_ns_;
    figure.noted = figure.told = figure.stay.last;
    figure.spans_restart = course->spans_restart != 0;
    figure.is_restated = course->is_restated != 0;
    on_stays_changed(index);
    figure.has_news = false;
}

void Doubts::begin(const Reference& reference, std::span<const Price> ticks,
                   std::uint64_t feed_life) {
    has_begun_ = true;
    std::ranges::fill(price_versions_, ++version_);
    if (feed_life_ == 0) feed_life_ = feed_life;
    on_feed(feed_life);
    for (std::uint32_t index = 0; index < entries_.size(); ++index) {
        if (find(index) != nullptr || ticks[index] > Price{})
            see(index, model::figure_of(reference.contracts()[index], ticks[index]));
    }
}

void Doubts::see(std::uint32_t index, float value) {
    if (find(index) == nullptr && value == entries_[index].stated) return;
    Figure& figure = edit(index);
    if (value == figure.stay.last) return;
    if (std::exchange(figure.is_restated, false)) make_due(index, /*is_pressing=*/true);
    // A new feed that begins at the stated figure gives no old close.
    if (std::exchange(figure.is_superseded, false) &&
        figure.scale.is_near(figure.stated, value, sudden_ranges))
        figure.awaits_feed = false;
    if (is_step(figure, value)) return step(index, value);
    figure.stay.last = value;
    if (figure.grade != Grade::none) set_grade(figure, grade_of(figure, figure.left.with(value)));
}

// A feed that has just started may give an old close, which would look like the end of a bad print.
void Doubts::step(std::uint32_t index, float value) {
    Figure& figure = edit(index);
    const bool was_wide = figure.grade >= Grade::wide;
    const bool is_far = !figure.scale.is_near(figure.stay.last, value, wide_ranges);
    const bool is_restart = std::exchange(figure.awaits_feed, false) &&
                            !figure.scale.is_near(figure.stay.last, value, sudden_ranges);
    std::vector<LeftStay>& past = past_[index];
    if (!past.empty() && Duration{wall_ns_ - figure.arrived_wall_ns} >= reading_time) {
        figure.shown = figure.stay.last;
        figure.shown_until_wall_ns = wall_ns_;
    }
    const auto earlier = std::ranges::find_if(past, [&](const LeftStay& each) {
        return figure.scale.is_near(each.stay.first, value, sudden_ranges);
    });
    const Duration visit{wall_ns_ - figure.arrived_wall_ns};
    const Duration stood = std::exchange(figure.stood, {}) + visit;
    const LeftStay left{.stay = figure.stay, .stood = past.empty() ? stood_if_trusted : stood};
    if (earlier != past.end() && !is_restart) {
        figure.stay = {earlier->stay.first, value};
        Duration away = std::max(visit, left.stood);
        for (const LeftStay& each : std::span(earlier + 1, past.end()))
            away += std::max(each.stood, Duration{});
        if (is_stray(away, earlier->stood, figure.takes_turns)) {
            figure.stood = earlier->stood - stray_print_one_in * away;
            past.erase(earlier, past.end());
        } else {
            figure.takes_turns = true;
            past.erase(earlier);
            past.push_back(left);
        }
    } else {
        past.push_back(left);
        figure.stay = {value, value};
        figure.spans_restart = figure.spans_restart || is_restart;
    }
    figure.arrived_wall_ns = wall_ns_;
    // Nothing has lasted while the figure leaps about.
    for (LeftStay& each : past) each.left_at = is_far || is_restart ? unstamped : each.left_at;
    figure.since = unstamped;
    on_stays_changed(index);
    if (was_wide || figure.grade >= Grade::wide) make_due(index, /*is_pressing=*/true);
}

bool Doubts::dispute(Disputes disputes) {
    boost::unordered::erase_if(disputes, [&](const auto& each) {
        const Figure& figure = edit(each.first);
        return figure.scale.is_near(figure.stay.last, each.second, sudden_ranges);
    });
    std::vector<std::uint32_t> changed;
    for (const auto& [index, value] : disputes_) {
        if (!disputes.contains(index)) changed.push_back(index);
    }
    for (auto& [index, value] : disputes) {
        const auto last = disputes_.find(index);
        if (last != disputes_.end() &&
            edit(index).scale.is_near(last->second, value, disputed_ranges_untold)) {
            value = last->second;
        } else {
            changed.push_back(index);
        }
    }
    disputes_ = std::move(disputes);
    for (const std::uint32_t index : changed) {
        on_stays_changed(index);
        make_due(index, /*is_pressing=*/true);
    }
    return !changed.empty();
}

bool Doubts::has_just_leapt(std::uint32_t index, std::int64_t given_wall_ns) const {
    const Figure figure = figure_at(index);
    if (Duration{given_wall_ns - figure.shown_until_wall_ns} > typing_time) return false;
    const float lasted = figure.left.lasted;
    return (figure.shown > lasted) != (figure.stay.last > lasted) ||
           !figure.scale.is_near(figure.shown, figure.stay.last, wide_ranges);
}

void Doubts::confirm(std::uint32_t index) {
    if (find(index) == nullptr || find(index)->grade == Grade::none) return;
    restart_at(index, edit(index).stay.last);
    make_due(index, /*is_pressing=*/true);
}

void Doubts::doubt_from(std::uint32_t index, float stated) {
    if (find(index) == nullptr || find(index)->grade == Grade::none) return;
    const float present = last(index);
    restart_at(index, stated);
    see(index, present);
    make_due(index, /*is_pressing=*/true);
}

void Doubts::restart_at(std::uint32_t index, float value) {
    past_.erase(index);
    edit(index).stay = {value, value};
    edit(index).since = unstamped;
    edit(index).shown_until_wall_ns = 0;
    on_stays_changed(index);
    edit(index).has_news = false;
}

void Doubts::age_figure(Instant now, Duration wait, std::uint32_t index, bool is_trusted) {
    Figure& figure = edit(index);
    const auto has_lasted = [&](Instant& since) {
        if (!is_trusted || since == unstamped) since = now;
        return now - since >= wait;
    };
    const bool was_wide = figure.grade >= Grade::wide;
    const bool may_change = !is_trusted || figure.since == unstamped || now - figure.since >= wait;
    if (may_change && figure.grade != Grade::none && past_.contains(index)) {
        std::vector<LeftStay>& past = past_.at(index);
        std::ptrdiff_t over = 0;
        for (LeftStay& each : past) over += has_lasted(each.left_at) ? 1 : 0;
        past.erase(past.begin(), past.begin() + over);
        figure.since = past.empty() ? unstamped : past.front().left_at;
        if (over > 0) on_stays_changed(index);
    } else if (may_change && !figure.is_disputed && !is_market_wide() && has_lasted(figure.since)) {
        // So that a slow drift is never a step.
        figure.stay.first = figure.stay.last;
        figure.left = FigureSpan::at(figure.stay.last);
        figure.since = now;
    }
    const float unnoted = figure.slot == no_slot ? volatility_ranges_unnoted : ranges_untold;
    if (!figure.scale.is_near(figure.told, figure.stay.last, ranges_untold)) figure.has_news = true;
    if (figure.has_news || !figure.scale.is_near(figure.noted, figure.stay.last, unnoted))
        make_due(index, was_wide && figure.has_news);
}

void Doubts::on_stays_changed(std::uint32_t index) {
    Figure& figure = edit(index);
    if (figure.grade >= Grade::wide) note_change(figure);
    figure.has_news = true;
    const auto found = past_.find(index);
    const auto disputed = disputes_.find(index);
    figure.is_disputed = disputed != disputes_.end();
    if (found == past_.end() || found->second.empty()) {
        past_.erase(index);
        figure.left = FigureSpan::at(figure.stay.first);
        figure.spans_restart = figure.takes_turns = false;
        if (!figure.is_disputed) return set_grade(figure, Grade::none);
        figure.left_from = figure.stay.last;
    } else {
        // Among stays that have taken turns, the oldest in the list may be a print that has ended.
        const LeftStay present{.stay = figure.stay,
                               .stood = Duration{wall_ns_ - figure.arrived_wall_ns}};
        const LeftStay* from = &found->second.front();
        if (figure.takes_turns) {
            from = &*std::ranges::max_element(found->second, {}, &LeftStay::stood);
            if (present.stood > std::max(from->stood, Duration{})) from = &present;
        }
        figure.left_from = from->stay.last;
        figure.left = FigureSpan::at(from->stay.first).with(figure.stay.first);
        for (const auto& [stay, left_at, stood] : found->second) {
            figure.left = figure.left.with(stay.first).with(stay.last);
        }
    }
    if (figure.is_disputed) figure.left = figure.left.with(disputed->second);
    set_grade(figure, grade_of(figure, figure.left.with(figure.stay.last)));
}

void Doubts::note_change(const Figure& figure) {
    if (figure.slot != no_slot) {
        price_versions_[figure.slot] = ++version_;
        return;
    }
    volatility_versions_.resize(entries_.size());
    volatility_versions_[index_of(figure.id)] = ++version_;
}

void Doubts::count_in_sector(const Figure& figure, int times) {
    if (figure.slot == no_slot) return;
    if (figure.sector >= sectors_.size()) sectors_.resize(figure.sector + 1);
    sectors_[figure.sector].names += times;
    if (figure.grade != Grade::none) sectors_[figure.sector].in_doubt += times;
}

void Doubts::set_grade(Figure& figure, Grade grade) {
    if (figure.grade == grade) return;
    count_in_sector(figure, -1);
    const Grade before = std::exchange(figure.grade, grade);
    count_in_sector(figure, 1);
    for (int each = 1; each <= raw(before); ++each) --at_least_[each];
    for (int each = 1; each <= raw(grade); ++each) ++at_least_[each];
    if (figure.slot != no_slot) {
        least_losses_[figure.slot] = grade >= Grade::wide ? 0 : -HUGE_VALF;
        prices_in_doubt_ += int{before == Grade::none} - int{grade == Grade::none};
    }
    if (std::max(before, grade) >= Grade::wide) note_change(figure);
}

void Doubts::make_due(std::uint32_t index, bool is_pressing) {
    Figure& figure = edit(index);
    figure.has_news = figure.has_news || is_pressing;
    if (figure.is_due || (!is_pressing && due_.size() >= idle_notes_max)) return;
    figure.is_due = true;
    due_.push_back(index);
}

records::Course Doubts::course_of(std::uint32_t index) const {
    const Figure figure = figure_at(index);
    records::Course course{figure.id, figure.stated, figure.spans_restart, figure.is_restated, {}};
    if (const auto found = past_.find(index); found != past_.end()) {
        for (const LeftStay& each : found->second) course.stays.push_back(each.stay);
    }
    course.stays.push_back(figure.stay);
    return course;
}

records::CoursesNoted Doubts::take_news(std::vector<InstrumentSpan>& spans) {
    records::CoursesNoted record{.feed_life = feed_life_};
    for (; !due_.empty() && record.courses.size() < courses_per_record; due_.pop_back()) {
        Figure& figure = edit(due_.back());
        if (!std::exchange(figure.is_due, false)) continue;
        record.courses.push_back(course_of(due_.back()));
        figure.noted = figure.stay.last;
        if (!std::exchange(figure.has_news, false) && figure.is_noted) continue;
        figure.is_noted = true;
        figure.told = figure.stay.last;
        spans.push_back({figure.id, figure.left.with(figure.stay.last), figure.is_disputed});
    }
    return record;
}

std::uint32_t Doubts::list_spans(std::uint32_t place, std::size_t count, Grade least,
                                 std::vector<InstrumentSpan>& spans) const {
    for (; place < figures_.size() && count > 0; ++place) {
        const Figure& figure = figures_[place];
        if (!figure.is_noted || figure.grade < least) continue;
        spans.push_back({figure.id, figure.left.with(figure.stay.last), figure.is_disputed});
        --count;
    }
    return place < figures_.size() ? place : entries_.size();
}

bool Doubts::is_jump_to(InstrumentId underlying, Price price) const {
    return !figure_at(index_of(underlying))
                .scale.is_near(lasted(underlying), static_cast<float>(to_double(price)),
                               model::jump_ranges);
}

}  // namespace headroom::ledger
