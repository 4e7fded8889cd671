#include "ledger/doubt_watch.h"

#include "ledger/prices/close_steps.h"
#include "ledger/prices/doubted_room.h"

namespace headroom::ledger {
namespace {

// A print that is over at once needs no operator.
constexpr Duration alert_delay = 250ms;
constexpr Duration alert_interval = 10s;
// Each change of the disputes costs a valuation of the whole shard, which takes half of this.
constexpr Duration disputes_interval_per_account = 20us;
constexpr Duration disputes_interval_max = 60ms;  // Most accounts of a large shard are dormant.
// An operator's clock may be so far behind the ledger's.
constexpr Duration clock_lag_max = 250ms;
constexpr std::size_t named_max = 5;
// To find those who wait takes a pass over all holdings, which must not stall the leader.
constexpr std::size_t holdings_searched_max = 100'000;

std::string some_of(std::vector<std::string> names, bool is_whole) {
    const std::size_t more = names.size() - std::min(names.size(), named_max);
    names.resize(names.size() - more);
    if (!is_whole) names.emplace_back("and perhaps others");
    if (is_whole && more > 0) names.push_back(fmt::format("and {} more", more));
    return fmt::format("{}", fmt::join(names, ", "));
}

}  // namespace

DoubtWatch::DoubtWatch(Office& office, const prices::Client& market, Marks& marks)
    : office_(office), market_(market), marks_(marks) {
    marks.doubts.set_wall_clock(office.host.wall_ns());
    marks.inherit(office.books.noted_figures());
    confirm_arrivals();
}

void DoubtWatch::on_prices(std::span<const InstrumentId> changed) {
    if (!marks_.doubts.has_begun()) return;
    for (const InstrumentId id : changed) {
        if (index_of(id) >= marks_.ticks().size()) continue;
        const prices::Remark remark = market_.remark_on(id);
        if (remark.is_confirmed()) marks_.doubts.confirm(index_of(id));
        if (!market_.has_ticked(id) || remark.is_inherited()) continue;
        marks_.doubts.set_given(index_of(id), true);
        marks_.discounts.set(id, remark.discount());
    }
}

bool DoubtWatch::on_tick(Instant now) {
    const Books& books = office_.books;
    Doubts& doubts = marks_.doubts;
    const bool is_fresh = marks_.are_recent(now);
    doubts.set_wall_clock(office_.host.wall_ns());
    const bool begins = is_fresh && !doubts.has_begun();
    if (begins) {
        doubts.begin(books.reference(), marks_.ticks(), marks_.place().life);
        doubts.for_each_heard([&](InstrumentId id) {
            if (doubts.of(id, doubts.last(index_of(id))).grade != Grade::none)
                doubts.set_given(index_of(id), false);
        });
        std::vector<InstrumentId> ticked = books.reference().ids_beyond({});
        std::erase_if(ticked, [&](InstrumentId id) { return !market_.has_ticked(id); });
        on_prices(ticked);
    }
    confirm_arrivals();
    const bool has_disputes = doubts.has_begun() && follow_disputes(now);
    alert_to_disputes(now);
    // A stock that waits may still be quoted in its old shares.
    doubts.age(now, office_.settings.gain_wait, [&](InstrumentId id) {
        return is_fresh && !books.is_awaited(id) && !market_.remark_on(id).is_unproved();
    });
    marks_.discounts.age(now, office_.host.wall_ns(), office_.settings.gain_wait, is_fresh);
    pass_on();
    if (!is_fresh || !doubts.has_any(Grade::jump)) {
        alert_at_ = std::max(alert_at_, now + alert_delay);
    } else if (now >= alert_at_ && !begins) {
        alert(now);
    }
    return has_disputes || (begins && doubts.has_any(Grade::sudden));
}

// The word is for a close too, and needs no feed.
void DoubtWatch::confirm(std::optional<InstrumentId> id, std::int64_t given_wall_ns,
                         std::optional<Price> price) {
    std::vector<std::string> later;
    const Reference& reference = office_.books.reference();
    Doubts& doubts = marks_.doubts;
    const bool is_elsewhere =
        id && price && !doubts.is_about(index_of(*id), static_cast<float>(to_double(*price)));
    const auto is_meant = [&](InstrumentId each) {
        if (id && price) return !is_elsewhere;
        return Duration{doubts.arrived_wall_ns(index_of(each)) - given_wall_ns} <= clock_lag_max &&
               !doubts.has_just_leapt(index_of(each), given_wall_ns);
    };
    doubts.for_each_heard([&](InstrumentId each) {
        // A price says nothing of its options' volatilities.
        const bool is_named =
            id ? each == *id || (!price && reference.contract(each).underlying == *id)
               : !office_.books.is_awaited(each);
        if (!is_named) return;
        if (is_meant(each)) {
            doubts.confirm(index_of(each));
        } else if (reference.is_listed(each) && grade_of(each, reference, marks_) != Grade::none) {
            later.push_back(
                fmt::format("{} at {}", reference.symbol(each), doubts.last(index_of(each))));
        }
    });
    if (!later.empty()) {
        office_.host.log(
            Severity::alert,
            fmt::format("still in doubt: {}; the confirmation may have been of an earlier figure; "
                        "if this one is real, confirm it again, with its price",
                        some_of(later, true)));
    }
    pass_on();
    if (is_elsewhere) return;
    confirm_close_steps(office_, id);
    records::ClosesDoubted left{office_.books.noted_figures().doubted_closes};
    if (std::erase_if(left.underlyings,
                      [&](InstrumentId each) { return each == id.value_or(each); }) != 0)
        office_.commit(left);
}

// A stock has its first price in new shares, which is judged against the one that was stated.
void DoubtWatch::confirm_arrivals() {
    const Books& books = office_.books;
    const std::vector<AwaitedPrice>& awaited = books.standing().turnover.awaited;
    if (std::ranges::equal(awaited_, awaited, {}, {}, &AwaitedPrice::underlying)) return;
    for (const InstrumentId id : std::exchange(awaited_, {})) {
        if (!books.reference().is_listed(id) || books.is_awaited(id)) continue;
        marks_.doubts.doubt_from(index_of(id), static_cast<float>(to_double(books.close_of(id))));
    }
    for (const AwaitedPrice& each : awaited) awaited_.push_back(each.underlying);
}

bool DoubtWatch::follow_disputes(Instant now) {
    const Reference& reference = office_.books.reference();
    Doubts& doubts = marks_.doubts;
    if (std::exchange(disputes_version_, market_.disputes_version()) !=
        market_.disputes_version()) {
        Doubts::Disputes disputes;
        for (const auto& [id, remark, price] : market_.disputed()) {
            if (index_of(id) < marks_.ticks().size() && reference.is_listed(id))
                disputes[index_of(id)] = model::figure_of(reference.contract(id), price);
        }
        has_new_disputes_ |= doubts.dispute(std::move(disputes));
    }
    if (now < disputes_due_ || !std::exchange(has_new_disputes_, false)) return false;
    disputes_due_ =
        now + std::min(static_cast<int>(office_.books.size()) * disputes_interval_per_account,
                       disputes_interval_max);
    return true;
}

void DoubtWatch::alert_to_disputes(Instant now) {
    const Reference& reference = office_.books.reference();
    const Doubts& doubts = marks_.doubts;
    if (doubts.disputes().empty())
        dispute_alert_at_ = std::max(dispute_alert_at_, now + alert_delay);
    if (now < dispute_alert_at_) return;
    dispute_alert_at_ = now + alert_interval;
    std::vector<std::string> figures;
    for (const auto& [index, other] : doubts.disputes()) {
        figures.push_back(fmt::format("{} ({} in use, and {})",
                                      reference.instrument(reference.id_at(index)).symbol,
                                      doubts.last(index), other));
    }
    std::ranges::sort(figures);
    office_.host.log(Severity::alert,
                     fmt::format("the two feeds disagree on {}; room must hold at both figures "
                                 "until they agree, or the wrong feed is stopped",
                                 some_of(figures, true)));
}

void DoubtWatch::pass_on() {
    const NotedFigures& noted = office_.books.noted_figures();
    records::CoursesNoted record = marks_.doubts.take_news(changed_spans);
    record.discounts = marks_.discounts.take_news(noted);
    if (!record.courses.empty() || !record.discounts.empty() || record.feed_life != noted.feed_life)
        office_.commit(record);
}

// A stock that waits for its new shares has an alert of its own.
void DoubtWatch::alert(Instant now) {
    alert_at_ = now + alert_interval;
    const Books& books = office_.books;
    const Reference& reference = books.reference();
    std::vector<InstrumentSpan> spans;
    marks_.doubts.list_spans(0, SIZE_MAX, Grade::jump, spans);
    std::vector<std::string> figures;
    for (const auto& [id, span, is_disputed] : spans) {
        if (!reference.is_listed(id) || books.is_awaited(id)) continue;
        figures.push_back(
            fmt::format("{} ({} to {})", reference.instrument(id).symbol, span.low, span.high));
    }
    if (figures.empty()) return;
    const auto has_jumped = [&](const Holding& holding) {
        return holding.quantity != 0 &&
               grade_of(holding.instrument, reference, marks_) == Grade::jump;
    };
    std::vector<std::string> holders;
    std::size_t place = 0;
    for (std::size_t searched = 0; place < books.size() && searched < holdings_searched_max;
         ++place) {
        const AccountId id = books.account_at(place);
        searched += books.account(id).holdings.size();
        if (std::ranges::any_of(books.account(id).holdings, has_jumped))
            holders.push_back(std::string(reference.account_name(id)));
    }
    const bool is_whole = place == books.size();
    office_.host.log(
        holders.empty() && is_whole ? Severity::warning : Severity::alert,
        fmt::format(
            "in doubt after a jump: {}; holders who wait: {}; that ends after gain_wait, or "
            "with `confirm-prices` if the move is real",
            some_of(figures, true),
            holders.empty() && is_whole ? "none" : some_of(holders, is_whole)));
}

}  // namespace headroom::ledger
