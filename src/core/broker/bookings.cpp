#include "broker/bookings.h"

#include "broker/late_trades.h"
#include "broker/units.h"
#include "protocol/collar.h"

namespace headroom::broker {
namespace {

using adapter::Event;
using adapter::News;
using adapter::Part;

// Two copies of one trade have nearly the same time, and namesakes of two days are far apart.
constexpr std::int64_t copies_apart_s_max = 1;
constexpr std::int64_t days_apart_s_min = 3600;

template <class... Values>
std::uint32_t hash_of(const Values&... values) {
    Buffer bytes;
    (wire::put(bytes, values), ...);
    const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    return static_cast<std::uint32_t>(Trades::key_of(text)) | 1U;
}

// One copy of a bust may have the terms, and the other not. So may one of a trade have the price.
std::uint32_t terms_in(const Event& event) {
    const bool has_terms = event.news == News::fill || event.news == News::correction;
    return has_terms && event.price != Price{} ? hash_terms(event.quantity, event.price) : 0;
}

std::string_view exec_id_in(const Event& event, std::string_view name) {
    if (name.starts_with(event.venue_id + "/")) name.remove_prefix(event.venue_id.size() + 1);
    return name;
}

// A link adds to the name of a copy that it doubts, and the trade's bust has the plain one.
std::string_view plain_name_of(const Event& event) {
    const std::string_view name = event.trade;
    if (event.news != News::unreadable) return name;
    return name.ends_with("/units") || name.ends_with("/id") ? name.substr(0, name.rfind('/'))
                                                             : name;
}

// Its own ExecID shows that it is no repeat. A held report's CumQty can't, once later ones have
// changed its order's count.
bool is_news(const Event& event) {
    return event.is_verbatim && !event.may_be_repeat && !event.is_listed &&
           !has_its_trades_name(event) && event.trade.find('#') == std::string::npos;
}

// Some venues give an order a new name with each amend, or another on the drop copy.
std::uint64_t key_within(const Ticket* ticket, const Event& event, std::string_view name) {
    if (ticket == nullptr || !event.is_verbatim) return 0;
    return Trades::key_of(exec_id_in(event, name), ticket->number);
}

std::uint64_t key_of_legs(const Event& event) {
    return Trades::key_of(event.venue_id,
                          ~std::uint64_t{raw(event.is_listed ? News::fill : event.news)});
}

// Of the trade with which an order from outside has filled so much.
std::uint64_t key_of_count(const Event& event, Quantity filled) {
    return Trades::key_of(event.venue_id, std::uint64_t{1} << 62 | filled);
}

std::uint64_t key_of_outside(const Event& event) {
    if (event.part == Part::leg) return key_of_legs(event);
    return event.is_verbatim ? key_of_count(event, event.filled) : 0;
}

constexpr std::string_view lacks_trades =
    "its order has filled more than the trades that have come";

Trade opposite_of(Trade trade) {
    trade.side = trade.side == Side::buy ? Side::sell : Side::buy;
    trade.short_sale = ShortSale::none;
    return trade;
}

void uncount(Ticket& ticket, Quantity lots) {
    ticket.undone += lots;
    ticket.reported = std::min(ticket.reported, ticket.booked());
}

void take_terms(const OrderRequest& order, Trade& trade) {
    trade.account = order.account;
    trade.instrument = order.instrument;
    trade.side = order.side;
    trade.short_sale = order.short_sale;
}

// The second keys of two orders' short names may be equal, so a trade that has one needs its order.
void assign_unless_adopted(Trade& trade, const Ticket& ticket) {
    if (trade.origin != Origin::outside || (trade.fill_back == 0 && trade.is_dismissed == 0))
        return;
    trade.origin = Origin::ours;
    trade.ticket = ticket.number;
}

// Empty unless both have a time.
std::optional<std::int64_t> seconds_apart(const Trade& trade, const Event& event) {
    if (trade.time_s == 0 || event.time_s == 0) return std::nullopt;
    return std::abs(event.time_s - trade.time_s);
}

bool is_of_another_day(const Trade& trade, const Event& event) {
    if (trade.day != 0 && event.day != 0) return trade.day != event.day;
    return seconds_apart(trade, event).value_or(0) >= days_apart_s_min;
}

// Of the record that stands among the trades for a gap that an operator has settled.
std::uint64_t key_of_gap() { return Trades::key_of("gap", std::uint64_t{1} << 61); }

// That gap may have had a correction of the fill. A bust that states the fill's terms rules it out.
bool may_be_corrected_in_a_gap(const Trades& trades, Trades::Number number, const Event& undoing) {
    const Trade& fill = trades[number];
    if (undoing.news == News::bust && undoing.quantity == fill.quantity) return false;
    return std::ranges::any_of(trades.named(0, key_of_gap()), [&](Trades::Number gap) {
        return gap > number && (trades[gap].time_s == 0 || fill.time_s <= trades[gap].time_s);
    });
}

// An operator has settled the lots that its order lacked at its end.
bool is_booked_by_hand(const Event& listed, const Ticket* ticket) {
    return ticket != nullptr && ticket->stage == Stage::ended && listed.undoes.empty() &&
           listed.quantity > 0 && listed.quantity <= -ticket->undone;
}

// A buyer's collar is rounded down.
bool is_sent_at_zero(const OrderRequest& order, bool follows_v5) {
    const bool has_collar = !follows_v5 && (order.flags & OrderRequest::market) != 0;
    return order.price == Price{} || (has_collar && order.side == Side::buy && order.price < cent);
}

// A fill in a retired instrument is the ledger's to settle.
bool has_outlived_its_shares(const Ticket& ticket, const Reference& reference) {
    const InstrumentId id = ticket.terms.request.instrument;
    return ticket.last_contract != 0 && reference.is_listed(id) &&
           reference.contract(id).retired == 0 &&
           ticket.last_contract != hash_contract(reference, id);
}

// How many of its order's later fills stand with the same terms, so that a client can tell which is
// meant. An order's fills are mostly close together, so it looks outwards until it has all the
// lots.
std::uint16_t later_twins(const Trades& trades, Trades::Number number, const Ticket* ticket) {
    const Trade& fill = trades[number];
    Quantity unseen = ticket != nullptr ? ticket->booked() - fill.quantity : 0;
    const auto lots_at = [&](Trades::Number at) {
        const Trade& other = trades[at];
        return other.ticket == fill.ticket && other.origin == Origin::ours && other.fill_back == 0
                   ? other.quantity
                   : 0;
    };
    std::uint16_t twins = 0;
    for (Trades::Number low = number, high = number + 1; unseen > 0 && high < trades.next();
         ++high) {
        twins += lots_at(high) == fill.quantity && trades[high].price == fill.price;
        unseen -= lots_at(high) + (low > trades.first() ? lots_at(--low) : 0);
    }
    return twins;
}

}  // namespace

bool has_its_trades_name(const Event& event) {
    return event.is_verbatim && (event.news == News::bust || event.news == News::correction) &&
           event.trade.starts_with(event.undoes + "/");
}

std::uint32_t hash_terms(Quantity quantity, Price price) { return hash_of(quantity, price); }

// A split or a load gives a stock another opening price.
std::uint32_t hash_contract(const Reference& reference, InstrumentId id) {
    if (!reference.is_listed(id)) return hash_of(id);
    const Contract& contract = reference.contract(id);
    if (!contract.is_option()) return hash_of(contract.opening_price, contract.retired != 0);
    return hash_of(contract.multiplier, contract.strike, contract.retired != 0);
}

std::array<std::uint64_t, 3> Bookings::keys_of(const Event& event) {
    // That of such an undoing may change while it is held.
    const Quantity count =
        event.news == News::unreadable && !event.undoes.empty() ? overruled : event.filled;
    const std::string_view undone =
        event.undoes.empty() ? plain_name_of(event) : std::string_view(event.undoes);
    return {Trades::key_of(event.trade), undone == event.trade ? 0 : Trades::key_of(undone),
            event.part == Part::whole ? key_of_count(event, count) : key_of_legs(event)};
}

Result<> Bookings::book(Instant now, const Arrival& arrival) {
    const Event& event = arrival.event;
    if (event.news == News::missed) return tl::unexpected(event.cause);
    const Tickets::Named order = attribution_.find(event);
    if (event.cause == lacks_trades && (order.ticket != nullptr || has_count(event))) return {};
    // There its order's trades may have been waiting for their copy when it came.
    if (event.cause == lacks_trades && has_late_orders_ && may_have_uncounted_trades(event))
        return {};
    name_fills_after(event, order.ticket);
    if (order.ticket == nullptr) {
        const Result<bool> is_theirs = is_for_sibling(event);
        if (!is_theirs && !is_dismissed(arrival)) return tl::unexpected(is_theirs.error());
        if (is_theirs.value_or(false) && !follows_v5_ && !is_dismissed(arrival))
            leave_to_sibling(now, arrival);
        if (is_theirs.value_or(true)) return {};
    }
    const bool is_summary = event.part == Part::summary && order.ticket == nullptr;
    if (is_summary && has_legs(arrival)) return {};
    bool is_unclear = false;
    const std::uint64_t second_key = key_within(order.ticket, event, event.trade);
    for (const Trades::Number number : trades_.named(Trades::key_of(event.trade), second_key)) {
        const Likeness likeness = compare(trades_[number], arrival, order.ticket);
        if (likeness == Likeness::same && may_undo_again(number, event)) {
            return failure("{}", may_have_come_round);
        }
        if (likeness == Likeness::same) {
            if (follows_what_stands(number, event)) return undo(now, arrival, order.ticket);
            // Often only the drop copy states a contract's size.
            if (!follows_v5_ && trades_[number].is_dismissed == 0 && event.news != News::bust) {
                auto checked = check_stated_contract(reference_, trades_[number].instrument, event);
                if (!checked) return checked;
            }
            // One that is only compared gives no trade to its order.
            if (!follows_v4_ && (follows_v5_ || event.news != News::unreadable))
                trades_.give_second_key(number, second_key);
            if (!follows_v5_ && second_key != 0)
                assign_unless_adopted(trades_[number], *order.ticket);
            if (needs_placing(event) && !event.is_latest) overrule_before(number);
            return adopt(now, trades_[number], event, order);
        }
        is_unclear = is_unclear || likeness == Likeness::unclear;
    }
    if (is_unclear)
        return failure("it has the name of an earlier trade, and may or may not be that");
    // A busy day's list goes back further than the trades that are remembered.
    if (event.is_listed && may_be_forgotten(arrival)) return {};
    if (event.is_listed &&
        (has_been_undone(event, order.ticket) || is_booked_by_hand(event, order.ticket)))
        return {};
    if (event.news == News::unreadable) return tl::unexpected(event.cause);
    if (may_be_forgotten(arrival)) {
        return failure("it may be a repeat of a trade before the last {}", Trades::remembered);
    }
    if (is_summary) return failure("it sums up a spread, not all of whose legs are booked");
    if (event.quantity < 0 || event.quantity > order_quantity_max) {
        return failure("its quantity is out of range");
    }
    if (event.news != News::fill) return undo(now, arrival, order.ticket);
    return event.quantity == 0 ? Result<>{} : book_fill(now, arrival, order);
}

std::uint64_t Bookings::key_if_new(const Arrival& arrival, const Ticket& ticket) {
    const std::uint64_t key = Trades::key_of(arrival.event.trade);
    const std::uint64_t second_key = key_within(&ticket, arrival.event, arrival.event.trade);
    for (const Trades::Number number : trades_.named(key, second_key)) {
        if (compare(trades_[number], arrival, &ticket) == Likeness::same) return 0;
    }
    return second_key != 0 ? second_key : key;
}

void Bookings::name_fills_after(const Event& event, const Ticket* ticket) {
    const bool is_nameless = event.id.empty() && ticket != nullptr;
    const std::string& own = has_its_trades_name(event) ? event.undoes : event.trade;
    clearing_.name_fills({is_nameless ? Tickets::id_of(*ticket, ticket->terms.version) : event.id,
                          event.venue_id, std::string(exec_id_in(event, own)),
                          std::string(exec_id_in(event, event.undoes)), event.venue_fields});
}

bool Bookings::may_belong(const Trade& trade, const Ticket* ticket) const {
    if (ticket == nullptr) return true;
    return trade.origin == Origin::ours ? trade.ticket == ticket->number
                                        : trade.ticket >= ticket->number || has_late_orders_;
}

Bookings::Likeness Bookings::compare(const Trade& trade, const Arrival& arrival,
                                     const Ticket* ticket) {
    const Event& event = arrival.event;
    if (!event.is_verbatim) return Likeness::same;
    if (is_of_another_day(trade, event) || !may_belong(trade, ticket)) return Likeness::other;
    // One that is never booked, such as a line of the venue's list, is still compared.
    const bool is_listed = !follows_v5_ && event.news == News::unreadable && event.quantity > 0 &&
                           event.price != Price{};
    const std::uint32_t terms =
        is_listed ? hash_terms(event.quantity, event.price) : terms_in(event);
    bool agrees = terms == 0 || trade.first_terms == 0 || terms == trade.first_terms ||
                  (event.is_listed && terms == hash_terms(trade.quantity, trade.price));
    if (trade.is_dismissed != 0) return agrees ? Likeness::same : Likeness::other;
    const bool undoes = event.news == News::bust || event.news == News::correction;
    if (event.news != News::unreadable && undoes != (trade.fill_back != 0)) agrees = false;
    if (trade.origin != Origin::ours && (event.news != News::unreadable || is_listed)) {
        const bool is_elsewhere =
            securities_.find(event.security, trade.instrument).value_or(trade.instrument) !=
            trade.instrument;
        if (is_elsewhere && event.part == Part::leg) return Likeness::other;
        if (ticket == nullptr && (event.news == News::fill || is_listed) &&
            trade.is_corrected == 0) {
            agrees =
                agrees && !is_elsewhere && (is_listed || trade.side == event.side) &&
                reference_.find_account(event.account).value_or(trade.account) == trade.account;
        }
    }
    const bool is_of_its_day =
        (trade.day != 0 && event.day != 0) || trade.business_date == arrival.business_date ||
        seconds_apart(trade, event).value_or(INT64_MAX) <= copies_apart_s_max;
    if (is_of_its_day) return agrees ? Likeness::same : Likeness::unclear;
    return agrees ? Likeness::unclear : Likeness::other;
}

// It is surely a copy only if it has its namesake's time, and the latest undoing is clearly later.
bool Bookings::may_undo_again(Trades::Number earlier, const Event& event) {
    if (follows_v2_ || !has_its_trades_name(event)) return false;
    const Trades::Number fill = trades_.fill_of(earlier);
    if (fill == 0 || fill == earlier || !would_change(trades_[fill], event)) return false;
    if (follows_v4_) {
        return event.news == News::correction && trades_[fill].quantity != 0 &&
               seconds_apart(trades_[earlier], event).value_or(0) > copies_apart_s_max;
    }
    if (seconds_apart(trades_[earlier], event).value_or(INT64_MAX) > copies_apart_s_max)
        return true;
    return trades_[trades_.latest_of(fill)].time_s <= event.time_s + copies_apart_s_max;
}

// See UndoingOrder.
bool Bookings::needs_placing(const Event& event) const {
    return !follows_v5_ && event.is_verbatim &&
           (event.news == News::bust || event.news == News::correction);
}

// They count as booked from now on, with no effect.
void Bookings::overrule_before(Trades::Number undoing) {
    const Trades::Number fill = trades_.fill_of(undoing);
    if (fill == 0) return;
    for (const Trade& record : undoing_order_.on_copied(trades_[fill], trades_[undoing]))
        add_undoing(record, fill);
}

void Bookings::add_undoing(Trade record, Trades::Number fill) {
    if (fill < trades_.first()) return;
    record.fill_back = static_cast<std::uint32_t>(trades_.next() - fill);
    record.account = trades_[fill].account;
    record.instrument = trades_[fill].instrument;
    trades_.add(record);
}

// The order session has reached an undoing that the drop copy told first. Whatever it has told
// since then was older, and skipped by the drop copy.
bool Bookings::follows_what_stands(Trades::Number undoing, const Event& event) {
    const Trades::Number fill = trades_.fill_of(undoing);
    if (!needs_placing(event) || !event.is_latest || fill == 0 || fill == undoing ||
        std::exchange(trades_[undoing].is_corrected, 0) != only_copied) {
        return false;
    }
    return undoing_order_.all().contains(trades_[fill].keys[0]) &&
           would_change(trades_[fill], event);
}

// Its time may show that at once.
bool Bookings::precedes_what_stands(Trades::Number fill, const Event& event) const {
    if (!needs_placing(event) || !event.is_latest || event.time_s == 0 ||
        trades_[fill].is_corrected == 0)
        return false;
    const Trade& latest = trades_[trades_.latest_of(fill)];
    return latest.is_corrected == only_copied && event.time_s < latest.time_s;
}

bool Bookings::would_change(const Trade& fill, const Event& event) {
    if (fill.is_dismissed != 0) return false;
    if (fill.is_corrected == corrected_by_hand) return true;
    if (event.news == News::bust) return fill.quantity != 0;
    return fill.quantity != event.quantity || fill.price != event.price ||
           (fill.origin == Origin::outside && !follows_v4_ &&
            !attribution_.check_terms(event, fill.account, fill.instrument, fill.side));
}

// A broker's drop copy often has all of the firm's trades, whichever session made them.
Result<bool> Bookings::is_for_sibling(const Event& event) {
    const auto sibling = attribution_.sibling_of(event);
    if (!sibling) return false;
    const adapter::DropCopy sharing = circumstances_.siblings.drop_copy;
    if (sharing == adapter::DropCopy::shared || RequestName::is_signed(event.id) ||
        RequestName::is_signed(event.replaces)) {
        return true;
    }
    return failure(
        "exchange:{} trades its instrument, and may have booked it too (say so with "
        "shares_drop_copy)",
        *sibling);
}

void Bookings::leave_to_sibling(Instant now, const Arrival& arrival) {
    const Event& event = arrival.event;
    Trade trade = record_of(arrival, nullptr);
    trade.price = event.price;
    trade.account = reference_.find_account(event.account).value_or(any_account);
    trade.instrument = securities_.find(event.security).value_or(any_instrument);
    trade.quantity =
        static_cast<std::int32_t>(std::clamp<Quantity>(event.quantity, 0, order_quantity_max));
    trade.side = event.side;
    trade.is_corrected = event.undoes.empty() ? 0 : 1;
    left_.add(now, trade);
}

bool Bookings::is_dismissed(const Arrival& arrival) {
    return std::ranges::any_of(
        trades_.named(Trades::key_of(arrival.event.trade)), [&](auto number) {
            return trades_[number].is_dismissed != 0 &&
                   compare(trades_[number], arrival, nullptr) == Likeness::same;
        });
}

bool Bookings::may_be_forgotten(const Arrival& arrival) const {
    const Event& event = arrival.event;
    const Trade* oldest = trades_.horizon();
    if (oldest == nullptr || follows_v1_) return false;
    if (!follows_v2_ && trades_.forgotten().has(record_of(arrival, nullptr))) return true;
    if (event.time_s != 0 && oldest->time_s != 0) return event.time_s <= oldest->time_s;
    if (event.day != 0 && oldest->day != 0) return event.may_be_repeat && event.day <= oldest->day;
    return event.may_be_repeat && arrival.business_date == oldest->business_date;
}

// Venues put a zero for a price that isn't known yet. A derivative may really have that price, as a
// spread's leg or at an order's own limit, and a future a lower one.
Result<> Bookings::check_price(const Event& event, InstrumentId instrument,
                               const Ticket* ticket) const {
    if (!follows_v5_) {
        auto checked = check_stated_contract(reference_, instrument, event).and_then([&] {
            return check_scale(reference_, instrument, event, ticket);
        });
        if (!checked) return checked;
    }
    if (follows_v1_ || !event.is_verbatim || event.price > Price{} || event.quantity == 0 ||
        !reference_.is_listed(instrument)) {
        return {};
    }
    const InstrumentKind kind = reference_.contract(instrument).kind;
    const bool is_meant =
        event.part == Part::leg ||
        (ticket != nullptr && is_sent_at_zero(ticket->terms.request, follows_v5_));
    if (event.price < Price{} ? kind == InstrumentKind::future
                              : kind != InstrumentKind::stock && is_meant) {
        return {};
    }
    return failure("its price is not above zero");
}

// Each leg that is settled elsewhere may be in any instrument. A summary of a later part must not
// pass by the legs of the earlier ones.
bool Bookings::has_legs(const Arrival& summary) {
    const Event& event = summary.event;
    const Trades& trades = trades_;
    const auto legs = trades.named(0, key_of_legs(event));
    const auto is_of_its_day = [&](const Trade& leg) {
        return !is_of_another_day(leg, event) &&
               (event.is_listed || leg.business_date == summary.business_date);
    };
    if (follows_v5_) return !legs.empty() && is_of_its_day(trades[legs.front()]);
    std::map<InstrumentId, Quantity> lots;
    std::int64_t count = 0;
    for (const Trades::Number number : legs) {
        const Trade& leg = trades[number];
        if (leg.is_dismissed != 0) {
            count += is_of_its_day(leg) ? 1 : 0;
        } else if (is_of_its_day(leg) || lots.contains(leg.instrument)) {
            lots[leg.instrument] += leg.is_corrected != 0 ? event.filled : leg.quantity;
        }
    }
    const bool is_later = event.news == News::fill && event.filled > event.quantity;
    count += std::ranges::count_if(
        lots, [&](const auto& each) { return !is_later || each.second >= event.filled; });
    return count >= (event.news == News::correction ? 1 : std::max<int>(2, event.legs));
}

// A list may give a bust or correction its own ExecID, or its trade's.
bool Bookings::has_been_undone(const Event& listed, const Ticket* ticket) const {
    if (listed.undoes.empty() || !listed.trade.starts_with(listed.undoes + "/")) return false;
    const auto numbers =
        trades_.named(Trades::key_of(listed.undoes), key_within(ticket, listed, listed.undoes));
    return std::ranges::any_of(numbers, [&](Trades::Number number) {
        const Trades::Number first = trades_.fill_of(number);
        if (first == 0 || trades_[first].is_corrected == 0) return false;
        const Trade& fill = trades_[first];
        const bool stands = fill.quantity == listed.quantity && fill.price == listed.price;
        return fill.quantity == 0 ||
               (!listed.trade.ends_with("/bust") &&
                (stands || (number != first && trades_[number].first_terms ==
                                                   hash_terms(listed.quantity, listed.price))));
    });
}

// A trade with no CumQty leaves nothing to compare.
bool Bookings::has_count(const Event& event) const {
    return !trades_.named(0, key_of_count(event, event.filled), 1).empty() ||
           !trades_.named(0, key_of_count(event, 0), 1).empty();
}

bool Bookings::is_from_outside(const Event& state) {
    Tickets& tickets = orders_.tickets();
    return !follows_v5_ && state.is_verbatim && state.trade.empty() && state.part == Part::whole &&
           !tickets.is_an_adapters(state.id) && !tickets.is_an_adapters(state.replaces) &&
           tickets.venue_ids().find(state.venue_id) == 0 && !attribution_.sibling_of(state);
}

// Its trades may be forgotten, in its account's first positions, booked by hand or by a release
// that kept no counts, or under the OrderID from before its cancel.
bool Bookings::may_have_uncounted_trades(const Event& state) {
    constexpr std::uint32_t day_s = 86'400;
    const Trades& trades = trades_;
    if (!trades.named(0, key_of_legs({.venue_id = state.venue_id}), 1).empty()) return true;
    const Trade* oldest = trades.horizon();
    if (oldest != nullptr &&
        (state.is_lasting || oldest->time_s + day_s > trades[trades.next() - 1].time_s))
        return true;
    if (state.is_lasting && !trades.named(0, key_of_gap(), 1).empty()) return true;
    const auto account = reference_.find_account(state.account);
    // It is not told the first positions of a later account.
    if (state.is_lasting && account &&
        (raw(*account) >= founding_accounts_ || reference_.generation_at(*account) != 0))
        return true;
    const auto instrument = securities_.find(state.security);
    const auto has_them = [&](const Position& each) {
        return each.instrument == instrument &&
               (state.is_lasting || signed_quantity(state.side, each.quantity) >= state.filled);
    };
    if (account && (reference_.edition() == 0 || state.is_lasting) &&
        std::ranges::any_of(reference_.account(*account).positions, has_them))
        return true;
    Quantity lots = 0;
    for (Trades::Number number = trades.next(); number-- > trades.first();) {
        const Trade& trade = trades[number];
        if (trade.business_date != reference_.date() && !state.is_lasting) break;
        if (trade.account != account || trade.instrument != instrument) continue;
        // It may be ours if the drop copy is ahead of an amend's answer, or behind a copy's end.
        const bool may_be_ours = state.is_latest || has_late_orders_;
        if ((trade.origin == Origin::outside || may_be_ours) && trade.side == state.side)
            lots += trade.quantity;
        const bool may_be_renamed = !state.replaces.empty() || may_be_ours;
        if (trade.keys[1] == 0 || (may_be_renamed && lots >= state.filled)) return true;
    }
    return false;
}

std::optional<Event> Bookings::lack_in(const Event& state) {
    const bool is_end =
        state.news == News::ended || state.news == News::day_ended || state.news == News::rumour;
    if (!is_end || state.filled <= 0 || !is_from_outside(state) || has_count(state) ||
        (state.may_be_repeat && may_have_uncounted_trades(state))) {
        return std::nullopt;
    }
    Event lack = state;
    lack.news = News::unreadable;
    lack.trade = fmt::format("{}/filled/{}", state.venue_id, state.filled);
    lack.quantity = state.filled;
    lack.cause = lacks_trades;
    return lack;
}

void Bookings::carry_count(const Event& state) {
    if (!state.is_latest || state.quantity <= 0 || !is_from_outside(state) ||
        !(state.news == News::rumour || adapter::is_open(state.news))) {
        return;
    }
    const std::uint64_t key = key_of_count(state, state.quantity);
    if (!trades_.named(0, key, 1).empty()) return;
    const Trades& trades = trades_;
    const bool is_first = trades.next() == trades.first();
    trades_.add({.keys = {0, key},
                 .time_s = is_first ? 0 : trades[trades.next() - 1].time_s,
                 .business_date = reference_.date(),
                 .is_dismissed = 1});
}

// An order's own history may prove more than the venue's clock.
Result<> Bookings::check_not_late(const Arrival& arrival, const Ticket* ticket) const {
    const bool is_proved = !follows_v4_ && ticket != nullptr && !orders_.may_owe_old_fills(*ticket);
    if (arrival.edition != Arrival::before_the_night || is_proved) return {};
    return failure(
        "it may be from before a split, its account's arrival, or a load, which may have it "
        "already");
}

Result<> Bookings::book_fill(Instant now, const Arrival& arrival, Tickets::Named order) {
    const Event& event = arrival.event;
    if (auto checked = check_not_late(arrival, order.ticket); !checked) return checked;
    Trade trade = record_of(arrival, order.ticket);
    trade.price = event.price;
    trade.quantity = static_cast<std::int32_t>(event.quantity);
    if (order.ticket == nullptr) {
        if (auto read = read_terms(event, trade); !read) return read;
        if (auto checked = check_price(event, trade.instrument, nullptr); !checked) return checked;
        const InstrumentId underlying = reference_.contract(trade.instrument).underlying;
        if (!follows_v1_ && reference_.edition_of(underlying) > arrival.edition) {
            return failure("its underlying has been split, loaded or revised since it came");
        }
        post(now, trade, FillRole::trade);
    } else {
        const Ticket& ticket = *order.ticket;
        if (auto checked = attribution_.check_terms(event, ticket); !checked) return checked;
        if (auto checked = check_price(event, ticket.terms.request.instrument, &ticket); !checked) {
            return checked;
        }
        if (!follows_v1_ && has_outlived_its_shares(ticket, reference_)) {
            return failure("its instrument has been split or loaded since its order ended");
        }
        if (event.filled >= event.quantity) {
            orders_.take_first_count(*order.ticket, event.filled - event.quantity);
        }
        if (event.filled != 0 && !ticket.has_room_for(event.quantity, event.filled)) {
            return failure("its order has filled only {} with it, so it may be a repeat",
                           event.filled);
        }
        take_terms(ticket.terms.request, trade);
        orders_.on_fill(now, order, event);
    }
    trade.contract = hash_contract(reference_, trade.instrument);
    trades_.add(trade);
    return {};
}

// The first copy of a fill didn't tell its order. Its gateway's charge is only settled by a fill
// that reaches the ledger with the order's token, so it is taken back and booked again.
Result<> Bookings::adopt(Instant now, Trade& trade, const Event& event, Tickets::Named order) {
    if (follows_v1_ || order.ticket == nullptr || event.news != News::fill ||
        trade.origin != Origin::outside || trade.is_dismissed != 0) {
        return {};
    }
    if (auto checked = attribution_.check_terms(event, *order.ticket); !checked) return checked;
    const OrderRequest& terms = order.ticket->terms.request;
    const Trade stood = trade;
    const bool stays = trade.account == terms.account && trade.instrument == terms.instrument &&
                       trade.side == terms.side;
    post(now, opposite_of(trade), stays ? FillRole::transfer : FillRole::reversal);
    if (stays && trade.short_sale == ShortSale::none && terms.short_sale != ShortSale::none)
        orders_.count_for_the_day(*order.ticket, trade.quantity, Price{});
    trade.origin = Origin::ours;
    trade.ticket = order.ticket->number;
    take_terms(terms, trade);
    trade.contract = hash_contract(reference_, terms.instrument);
    if (!follows_v5_ && stood.is_corrected == 1 && terms_in(event) != 0) {
        return retell(now, trade, event, order, stays), Result<>{};
    }
    Event fill = event;
    fill.quantity = stood.quantity;
    fill.price = stood.price;
    if (stood.is_corrected != 0) fill.filled = 0;
    if (fill.quantity > 0)
        orders_.on_fill(now, order, fill, stays ? FillRole::transfer : FillRole::trade);
    return {};
}

// It was busted or corrected before its order was known. Its client must hear of both, and the lots
// that were undone must not count as open.
void Bookings::retell(Instant now, const Trade& standing, const Event& fill, Tickets::Named order,
                      bool is_transfer) {
    const auto as = [&](FillRole role) { return is_transfer ? FillRole::transfer : role; };
    Trade first = standing;
    first.quantity = static_cast<std::int32_t>(fill.quantity);
    first.price = fill.price;
    orders_.on_fill(now, order, fill, as(FillRole::trade));
    post(now, opposite_of(first), as(FillRole::reversal));
    Event undoing = fill;
    undoing.filled = std::max<Quantity>(0, fill.filled + standing.quantity - first.quantity);
    Trade part = standing;
    part.quantity -=
        orders_.on_undone(now, standing.ticket, first, standing, undoing, as(FillRole::trade));
    post(now, part, as(FillRole::rebooking));
}

Result<> Bookings::undo(Instant now, const Arrival& arrival, const Ticket* named) {
    const Event& event = arrival.event;
    Trade record = record_of(arrival, named);
    const auto found = find_undone(event, named);
    if (!found) {
        // A link that checks its events may bust a trade that is forgotten, or has yet to come.
        Trade stated{.price = event.price, .quantity = static_cast<std::int32_t>(event.quantity)};
        if (event.is_verbatim || event.news != News::bust || event.quantity == 0 ||
            !read_terms(event, stated)) {
            return tl::unexpected(found.error());
        }
        if (auto checked = check_not_late(arrival, named); !checked && !follows_v5_) return checked;
        post(now, opposite_of(stated), FillRole::reversal);
        trades_.add(record);
        if (named != nullptr) orders_.on_put_back(now, named->number, event, true);
        return {};
    }
    Trade& fill = trades_[*found];
    if (needs_placing(event) && !event.is_latest && undoing_order_.may_be_older(fill, record)) {
        return failure("it may be older than the bust or correction of its trade that stands");
    }
    if (precedes_what_stands(*found, event)) {
        // The one that stands stays the latest.
        const Trade standing = trades_[trades_.latest_of(*found)];
        return add_undoing(record, *found), add_undoing(standing, *found), Result<>{};
    }
    const auto after = after_undoing(fill, event);
    if (!after) return tl::unexpected(after.error());
    if (may_be_corrected_in_a_gap(trades_, *found, event))
        return failure("a gap that was dismissed may have had an earlier correction of its trade");
    if (event.news == News::correction) {
        if (auto checked = check_price(event, after->instrument, named); !checked) return checked;
    }
    const bool is_ours = fill.origin == Origin::ours || named != nullptr;
    const std::uint64_t ticket = named != nullptr ? named->number : fill.ticket;
    post(now, opposite_of(fill), FillRole::reversal);
    Trade part = *after;
    // What a correction adds is a fill of the order like any other.
    if (is_ours && fill.origin != Origin::outside && !follows_v1_) {
        const std::uint16_t twins = later_twins(trades_, *found, orders_.ticket(ticket));
        part.quantity -=
            orders_.on_undone(now, ticket, fill, *after, event, FillRole::trade, twins);
    }
    post_corrected(now, fill, part);
    if (is_ours) orders_.on_put_back(now, ticket, event, after->quantity < fill.quantity);
    fill = *after;
    if (needs_placing(event)) {
        for (const Trade& older : undoing_order_.on_booked(fill, record, !event.is_latest))
            add_undoing(older, *found);
        if (!event.is_latest) record.is_corrected = only_copied;
    }
    add_undoing(record, *found);
    return {};
}

Result<Trades::Number> Bookings::find_undone(const Event& event, const Ticket* named) {
    auto numbers =
        trades_.named(Trades::key_of(event.undoes), key_within(named, event, event.undoes));
    std::erase_if(numbers, [&](auto number) {
        return trades_.fill_of(number) == 0 ||
               (event.is_verbatim && !may_belong(trades_[trades_.fill_of(number)], named));
    });
    // Each of these narrows the choice only if it leaves one.
    const auto prefer = [&](const auto& fits) {
        if (numbers.size() < 2 || std::ranges::none_of(numbers, fits)) return;
        std::erase_if(numbers, std::not_fn(fits));
    };
    prefer([&](auto number) { return trades_[number].is_dismissed == 0; });
    prefer([&](auto number) {
        return securities_.find(event.security) == trades_[number].instrument;
    });
    prefer([&](auto number) {
        return reference_.find_account(event.account) == trades_[number].account;
    });
    prefer([&](auto number) { return event.day != 0 && event.day == trades_[number].day; });
    if (std::ranges::any_of(numbers,
                            [&](auto number) {
                                return trades_.fill_of(number) != trades_.fill_of(numbers.front());
                            }) ||
        (follows_v5_ && numbers.size() > 1))
        return failure("several trades have the name {:?}", event.undoes);
    if (numbers.empty()) return failure("the trade {:?} that it undoes is not known", event.undoes);
    return trades_.fill_of(numbers.front());
}

Result<Trade> Bookings::after_undoing(const Trade& fill, const Event& event) {
    Trade after = fill;
    after.is_corrected = 1;
    after.price = event.price;
    after.quantity = event.news == News::bust ? 0 : static_cast<std::int32_t>(event.quantity);
    if (fill.is_dismissed != 0)
        return failure("the trade that it undoes was dismissed, or its account is gone");
    if (fill.is_corrected == corrected_by_hand) {
        return failure("an earlier correction or bust of its trade was dismissed");
    }
    if (!follows_v1_ && fill.contract != 0 &&
        fill.contract != hash_contract(reference_, fill.instrument)) {
        return failure("its instrument has been split, loaded or expired since the trade");
    }
    if (!event.is_verbatim) return after;
    if (event.news == News::correction && fill.origin == Origin::outside) {
        return read_terms(event, after).map([&] {
            after.contract = hash_contract(reference_, after.instrument);
            return after;
        });
    }
    const bool is_whole = event.quantity == 0 || fill.quantity == 0 ||
                          event.quantity == fill.quantity ||
                          hash_terms(event.quantity, event.price) == fill.first_terms;
    if (event.news == News::bust && !is_whole) {
        return failure("the trade that it busts has {} lots", fill.quantity);
    }
    // Some venues give a bust the other side.
    const Side side = event.news == News::bust ? event.side : fill.side;
    return attribution_.check_terms(event, fill.account, fill.instrument, side).map([&] {
        return after;
    });
}

Result<> Bookings::read_terms(const Event& event, Trade& trade) {
    const auto account = reference_.find_account(event.account);
    if (!account) return failure("its account is not imported");
    if (event.security.strike != Price{} && circumstances_.heard.may_miss_a_split()) {
        return failure("shard 0 isn't heard, and may have changed the strikes");
    }
    const auto instrument = securities_.find(event.security);
    if (!instrument) return failure("its instrument is not imported, or not named in full");
    // A correction has its own time, and may have its trade's symbol.
    const Cutoff* renamed = former_symbols_.cutoff_of(event.security);
    if (event.news == News::correction ? renamed != nullptr && *instrument != trade.instrument
                                       : may_precede(event, renamed)) {
        return failure("its symbol has changed hands, and it may be in the former holder");
    }
    if (auto checked = check_last_day(reference_, *instrument, event.security, follows_v5_);
        !checked) {
        return checked;
    }
    trade.account = *account;
    trade.instrument = *instrument;
    trade.side = event.side;
    trade.short_sale = event.side == Side::sell ? event.short_sale : ShortSale{};
    return {};
}

Trade Bookings::record_of(const Arrival& arrival, const Ticket* ticket) const {
    const Event& event = arrival.event;
    // An order that went ahead of the books gets its ticket only when its gateway repeats it.
    const std::uint64_t last_ticket =
        orders_.handover().has_doubts() ? UINT64_MAX : orders_.last_ticket();
    return {.keys = {Trades::key_of(event.trade), ticket != nullptr
                                                      ? key_within(ticket, event, event.trade)
                                                      : key_of_outside(event)},
            .ticket = ticket != nullptr ? ticket->number : last_ticket,
            .first_terms = terms_in(event),
            .time_s = static_cast<std::uint32_t>(event.time_s),
            .day = event.day,
            .business_date = arrival.business_date,
            .origin = ticket != nullptr ? Origin::ours : Origin::outside};
}

void Bookings::post(Instant now, const Trade& trade, FillRole role, std::uint16_t new_parts) {
    if (trade.quantity == 0) return;
    DropEvent fill{.price = trade.price,
                   .account = trade.account,
                   .instrument = trade.instrument,
                   .quantity = trade.quantity,
                   .side = trade.side,
                   .short_sale = follows_v5_ ? ShortSale::none : trade.short_sale};
    fill.set_role(role);
    fill.set_new_parts(new_parts);
    clearing_.on_fill(now, fill);
}

// Only more lots and a higher price add to what the account has traded.
void Bookings::post_corrected(Instant now, const Trade& before, Trade after) {
    if (follows_v5_ || before.account != after.account || before.instrument != after.instrument ||
        before.side != after.side || before.short_sale != after.short_sale) {
        return post(now, after, FillRole::trade);
    }
    Trade kept = after;
    kept.quantity = std::min(before.quantity, after.quantity);
    after.quantity -= kept.quantity;
    const double was = std::abs(to_double(before.price));
    const double is = std::abs(to_double(after.price));
    const double new_parts = is > was ? std::ceil((1 - was / is) * DropEvent::value_parts) : 0;
    post(now, kept, FillRole::rebooking, static_cast<std::uint16_t>(new_parts));
    post(now, after, FillRole::trade);
}

bool Bookings::is_overdue(const Event& event) {
    const Ticket* ticket = event.news == News::fill ? attribution_.find(event).ticket : nullptr;
    return ticket != nullptr && ticket->is_overdue;
}

// Only a fill that reaches the ledger settles its gateway's charge, so dismissed lots are booked
// and taken back.
bool Bookings::can_transfer_to(const Ticket& ticket) const {
    const OrderRequest& terms = ticket.terms.request;
    return ticket.is_open() || (!follows_v5_ && attribution_.is_for_holder(terms) &&
                                reference_.is_listed(terms.instrument) &&
                                reference_.contract(terms.instrument).retired == 0);
}

// `record` gets the terms that the order counts, which a bust or correction may undo.
void Bookings::count_fill(Instant now, const Arrival& arrival, Tickets::Named order,
                          Trade& record) {
    const Event& event = arrival.event;
    if (order.ticket == nullptr || event.quantity == 0) return;
    Ticket& ticket = *order.ticket;
    const OrderRequest& terms = ticket.terms.request;
    const bool has_price = check_price(event, terms.instrument, &ticket).has_value();
    const bool is_only_flawed = (event.news == News::unreadable || !has_price) && is_news(event) &&
                                event.filled >= event.quantity &&
                                ticket.filled + event.quantity <= terms.quantity;
    if (!is_only_flawed && !ticket.has_room_for(event.quantity, event.filled)) return;
    // For want of a sound price they have the worst that they can.
    Event fill = event;
    if (!has_price) fill.price = terms.price;
    record.price = fill.price;
    record.quantity = static_cast<std::int32_t>(fill.quantity);
    take_terms(terms, record);
    record.keys[1] = key_within(&ticket, event, plain_name_of(event));
    if (!can_transfer_to(ticket) || !attribution_.check_terms(event, ticket) ||
        (follows_v5_ && (event.news != News::fill || !has_price))) {
        return orders_.count_by_hand(now, ticket, event.quantity);
    }
    if (check_not_late(arrival, &ticket))
        orders_.count_for_the_day(ticket, fill.quantity, fill.price);
    orders_.on_fill(now, order, fill, FillRole::transfer);
    post(now, opposite_of(record), FillRole::transfer);
}

void Bookings::count_undoing(Instant now, const Event& event, const Ticket* named) {
    const auto found = find_undone(event, named);
    const bool is_read = event.news != News::unreadable;
    if (!found || !event.is_verbatim || event.is_listed || event.filled == overruled) return;
    Trade& fill = trades_[*found];
    Ticket* ticket = fill.origin == Origin::ours ? orders_.ticket(fill.ticket) : nullptr;
    if (ticket == nullptr || (follows_v5_ && (fill.is_dismissed != 0 || !is_read))) return;
    Trade after = fill;
    after.quantity = static_cast<std::int32_t>(event.quantity);
    if (fill.quantity == 0) after.price = ticket->terms.request.price;
    if (event.news == News::bust) {
        after.quantity = event.quantity == 0 ? 0 : std::max(0, fill.quantity - after.quantity);
    } else if (!is_read && event.filled + event.open == 0) {
        return;
    } else if (!is_read && after.quantity == fill.quantity &&
               event.filled == ticket->booked() - fill.quantity) {
        after.quantity = 0;
    } else if (is_read && check_price(event, fill.instrument, ticket)) {
        after.price = event.price;
    }
    const std::int32_t added = after.quantity - fill.quantity;
    const bool is_borne_out = added > 0   ? ticket->has_room_for(added, event.filled)
                              : added < 0 ? event.filled <= ticket->booked() + added
                                          : after.price != fill.price && !follows_v5_;
    const bool is_plain = !follows_v5_ && is_news(event) && added != 0 &&
                          (is_read || event.quantity != 0) && event.filled != ticket->booked() &&
                          event.filled >= after.quantity;
    if (!is_borne_out && !is_plain) return;
    // Any other count of the venue's has this report already.
    const Quantity reported =
        ticket->reported != ticket->booked() && !follows_v5_ ? ticket->reported : 0;
    if (added > 0 ? follows_v5_ || !can_transfer_to(*ticket)
                  : ticket->undone < 0 && fill.is_dismissed != 0) {
        // Its client has not heard of these lots.
        added > 0 ? orders_.count_by_hand(now, *ticket, added) : uncount(*ticket, -added);
    } else {
        if (added > 0) orders_.count_for_the_day(*ticket, added, after.price);
        Trade more = after;
        take_terms(ticket->terms.request, more);
        more.quantity =
            orders_.on_undone(now, ticket->number, fill, after, event, FillRole::transfer,
                              follows_v5_ ? 0 : later_twins(trades_, *found, ticket));
        post(now, opposite_of(more), FillRole::transfer);
    }
    fill = after;
    if (reported != 0) orders_.take_count(now, *ticket, reported);
    if (!follows_v5_) orders_.on_put_back(now, ticket->number, event, added < 0);
}

bool Bookings::has_sound_copy(const Event& event, const Ticket* ticket) const {
    const std::string_view name = plain_name_of(event);
    return name != event.trade &&
           std::ranges::any_of(
               trades_.named(Trades::key_of(name), key_within(ticket, event, name)),
               [&](Trades::Number number) { return may_belong(trades_[number], ticket); });
}

void Bookings::dismiss(Instant now, const Arrival& arrival, bool may_be_repeat) {
    const Event& event = arrival.event;
    if (event.news == News::missed) {
        if (follows_v5_) return;
        return trades_.add({.keys = {0, key_of_gap()},
                            .time_s = static_cast<std::uint32_t>(event.time_s),
                            .business_date = reference_.date(),
                            .is_dismissed = 1});
    }
    const Tickets::Named order = attribution_.find(event);
    Trade record = record_of(arrival, order.ticket);
    if (!may_be_repeat && !follows_v4_ && event.quantity >= 0 &&
        event.quantity <= order_quantity_max && !is_dismissed(arrival) &&
        !has_sound_copy(event, order.ticket)) {
        name_fills_after(event, order.ticket);
        event.undoes.empty() ? count_fill(now, arrival, order, record)
                             : count_undoing(now, event, order.ticket);
    }
    if (!follows_v4_ && !event.undoes.empty()) {
        if (const auto undone = find_undone(event, order.ticket)) {
            trades_[*undone].is_corrected = corrected_by_hand;
            // A later one may name this in place of the fill.
            if (!follows_v5_ && !has_its_trades_name(event))
                record.fill_back = static_cast<std::uint32_t>(trades_.next() - *undone);
        }
    }
    record.is_dismissed = 1;
    trades_.add(record);
}

HeldReversal Bookings::reversal_in(const Event& undoing, AccountId account) {
    HeldReversal reversal{account, securities_.find(undoing.security).value_or(any_instrument)};
    const auto found = find_undone(undoing, attribution_.find(undoing).ticket);
    if (!found) return reversal;
    const Trade& fill = std::as_const(trades_)[*found];
    // A dismissed one may have been stored with no terms.
    if (fill.is_dismissed != 0) return reversal;
    if (fill.instrument != reversal.instrument) reversal.instrument = any_instrument;
    if (undoing.news == News::bust)
        reversal.lots_max = fill.side == Side::buy ? -fill.quantity : fill.quantity;
    return reversal;
}

std::vector<AccountId> Bookings::accounts_of(const Event& event) {
    if (event.news == News::missed) {
        std::vector<AccountId> all(reference_.accounts().size());
        for (std::uint32_t id = 0; id < all.size(); ++id) all[id] = AccountId{id};
        return all;
    }
    std::set<AccountId> accounts;
    if (const auto stated = reference_.find_account(event.account)) accounts.insert(*stated);
    if (const Ticket* ticket = attribution_.find(event).ticket) {
        const OrderRequest& terms = ticket->terms.request;
        if (attribution_.is_for_holder(terms)) accounts.insert(terms.account);
    } else if (!event.undoes.empty()) {
        for (const Trades::Number number : trades_.named(Trades::key_of(event.undoes))) {
            const Trades::Number fill = trades_.fill_of(number);
            if (fill != 0 && trades_[fill].quantity != 0) accounts.insert(trades_[fill].account);
        }
    }
    return {accounts.begin(), accounts.end()};
}

}  // namespace headroom::broker
