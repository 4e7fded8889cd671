#include "ledger/covers.h"

#include "ledger/valuation/unknown_room.h"
#include "model/groups.h"

namespace headroom::ledger {
namespace {

// Several of the longest runs, so that the retry of an order finds its answer.
constexpr Duration question_kept_for = 10s;
// Far longer than a gateway keeps cover that no order spends.
constexpr Duration grounds_kept_for = 1s;

// The account as if it had only the group of this instrument, which is all that an order in it can
// change. Empty if the last run gave that no slack.
std::optional<AccountBook> group_book(const AccountBook& book, InstrumentId id,
                                      const Reference& reference) {
    const auto has = [&](const model::Group& group, InstrumentId each) {
        const bool is_own = book.outcome.source == model::Source::limit;
        const InstrumentId member = is_own ? each : reference.contract(each).underlying;
        return std::ranges::find(group.members, member) != group.members.end();
    };
    const auto groups = model::groups_of(book.outcome).value_or(std::vector<model::Group>{});
    const auto group =
        std::ranges::find_if(groups, [&](const auto& each) { return has(each, id); });
    if (group == groups.end()) return std::nullopt;
    AccountBook part{.run_completed = book.run_completed,
                     .outcome = {.source = book.outcome.source}};
    model::append(*group, part.outcome);
    std::ranges::copy_if(book.holdings, std::back_inserter(part.holdings),
                         [&](const Holding& each) { return has(*group, each.instrument); });
    std::ranges::copy_if(book.resting, std::back_inserter(part.resting),
                         [&](const Lot& each) { return has(*group, each.instrument); });
    std::ranges::copy_if(
        book.closings, std::back_inserter(part.closings), [&](const ClosingStake& each) {
            return each.key.right != Right::cash && has(*group, each.key.instrument);
        });
    return part;
}

// What the account holds in the group of this instrument.
std::vector<InstrumentId> holdings_beside(const AccountBook& book, InstrumentId id,
                                          const Reference& reference) {
    std::vector<InstrumentId> ids;
    if (book.outcome.source == model::Source::arrays) {
        const model::ArraySums sums(book.outcome.slack);
        if (sums.has(id)) ids = sums.holdings_beside(id);
        // Nothing tells the group of what has been traded since.
        for (const Holding& each : book.holdings) {
            if (each.in_run == 0) ids.push_back(each.instrument);
        }
    } else if (const auto group = group_book(book, id, reference)) {
        for (const Holding& each : group->holdings) ids.push_back(each.instrument);
    }
    return ids;
}

// What open lots lose in a cell if they trade at the market.
double open_loss(const model::CellLosses& values, int cell) {
    return std::max(0.0, values[model::cell_of({})] - values[cell]);
}

// A group's outcome at each corner of its doubts. Only the slack differs, by what the holdings
// would lose there, and by what its orders would lose more. Those include so many `more` of the
// key's.
std::vector<model::Outcome> doubted_outcomes(const AccountBook& group, const ClosingKey& key,
                                             Quantity more, const Reference& reference,
                                             const Marks& marks) {
    if (group.outcome.source != model::Source::groups || !marks.doubts.has_any(Grade::sudden))
        return {};
    std::vector<model::Group> corners;
    const auto take = [&](InstrumentId id, double lots, auto lost_in) {
        const Quote now = Quote::of(id, reference.contract(id), marks.ticks());
        const auto doubt = QuoteDoubt::of(id, now, marks.doubts, Grade::sudden);
        if (doubt.grade() == Grade::none) return;
        model::CellLosses present{};
        model::value_by_cell(now.contract, now.price, lots, present);
        std::size_t corner = 0;
        for_each_corner(now, doubt, [&](const Quote& quote) {
            if (corner == corners.size())
                corners.push_back(model::groups_of(group.outcome)->front());
            model::CellLosses there{};
            model::value_by_cell(quote.contract, quote.price, lots, there);
            auto& slack = corners[corner++].slack;
            for (int cell = 0; cell < model::cell_count; ++cell)
                slack[cell] -= static_cast<float>(lost_in(cell, present, there));
        });
    };
    for (const Holding& holding : group.holdings) {
        take(holding.instrument, static_cast<double>(holding.quantity),
             [](int cell, const auto& present, const auto& there) {
                 return present[cell] - there[cell];
             });
    }
    std::map<std::pair<InstrumentId, Side>, Quantity> orders{{{key.instrument, key.side}, more}};
    for (const ClosingStake& stake : group.closings) {
        if (stake.key.right == Right::cover && stake.held() > 0)
            orders[{stake.key.instrument, stake.key.side}] += stake.held();
    }
    for (const Lot& lot : group.resting) {
        if (lot.seat == adopted_seat) orders[{lot.instrument, lot.side}] += lot.quantity;
    }
    for (const auto& [side, lots] : orders) {
        take(side.first, static_cast<double>(signed_quantity(side.second, lots)),
             [](int cell, const auto& present, const auto& there) {
                 return std::max(0.0, open_loss(there, cell) - open_loss(present, cell));
             });
    }
    std::vector<model::Outcome> outcomes(corners.size(), {.source = group.outcome.source});
    for (std::size_t each = 0; each < corners.size(); ++each)
        model::append(corners[each], outcomes[each]);
    return outcomes;
}

Quantity covered_lots(const AccountBook& book, const ClosingKey& key) {
    Quantity lots = book.adopted_in(key);
    for (const ClosingStake& stake : book.closings) lots += stake.key == key ? stake.held() : 0;
    return lots;
}

// It also pays for as much as it is through the market, if that is where a second feed has it or a
// quiet name may have gone.
Bid at_worst(Bid bid, const ClosingKey& key, const Reference& reference, const Marks& marks) {
    const Quote now = Quote::of(key.instrument, reference.contract(key.instrument), marks.ticks());
    const auto allow_for = [&](const Quote& there) {
        const auto paid_at = [&](const Quote& quote) {
            return price_near(sign_of(key.side) * quote.lot_value() / quote.contract.multiplier)
                .micros;
        };
        bid.slip = std::max(bid.slip, bid.price - paid_at(there));
    };
    for (const float estimate : marks.guesses.of(marks.underlyings().slot_of(key.instrument)))
        allow_for({now.contract, price_near(estimate)});
    const Doubts::Disputes& disputes = marks.doubts.disputes();
    if (const auto other = disputes.find(index_of(now.contract.underlying));
        other != disputes.end())
        allow_for({now.contract, price_near(other->second)});
    if (const auto other = disputes.find(index_of(key.instrument));
        other != disputes.end() && now.contract.is_option())
        allow_for({model::at_tick(now.contract, price_near(other->second)), now.price});
    return bid;
}

}  // namespace

void Covers::on_report(Seat seat, std::span<const ClosingUsage> report) {
    for (const ClosingUsage& usage : report) {
        if (usage.key.right != Right::cover || !office_.books.owns(usage.key.account)) continue;
        reports_[{usage.key, sessions_.all()[seat].incarnation}] = usage;
    }
}

std::vector<AccountId> Covers::work(Instant now) {
    std::erase_if(questions_, [&](const auto& each) { return now >= each.second.until; });
    tell(now);
    recall_outdated(now);
    std::vector<AccountId> changed;
    std::vector<std::pair<Seat, ClosingUsage>> served;  // After all returns, which make room.
    std::erase_if(reports_, [&](const auto& report) {
        const auto& [holder, usage] = report;
        const std::optional<Seat> seat = office_.books.seat_of(holder.second);
        if (!seat) return true;
        const AccountId id = usage.key.account;
        const AccountBook& book = office_.books.account(id);
        // Lots that have filled count as open until the books have the fill.
        const Quantity returned =
            usage.returned - book.stake_of(holder.first, holder.second).returned;
        const bool waits = returned > 0 && book.stake_of(*seat).in_transit != Money{};
        if (waits) return false;
        if (returned != 0)
            office_.commit(records::ClosingMoved{usage.key, holder.second, 0, returned});
        if (returned != 0) changed.push_back(id);
        served.emplace_back(*seat, usage);
        return true;
    });
    for (const auto& [seat, usage] : served) {
        if (serve(now, sessions_.all()[seat], usage)) changed.push_back(usage.key.account);
    }
    add_waiting(now, changed);
    std::ranges::sort(changed);
    changed.erase(std::unique(changed.begin(), changed.end()), changed.end());
    return changed;
}

// A gateway watches only the figures of the order's own instrument.
void Covers::recall_outdated(Instant now) {
    const Books& books = office_.books;
    const auto has_moved = [&](const auto& each) {
        const auto& [id, then] = each;
        return !books.reference().is_listed(id) ||
               then.move_to(Quote::of(id, books.reference().contract(id), marks_.ticks())) >
                   office_.settings.price_threshold;
    };
    std::erase_if(grounds_, [&](const auto& each) {
        const auto& [key, incarnation] = each.first;
        const std::optional<Seat> seat = books.seat_of(incarnation);
        if (!seat || now >= each.second.until) return true;
        if (std::ranges::none_of(each.second.quotes, has_moved)) return false;
        sessions_.all()[*seat].closings.push_back(
            {.key = key,
             .granted = books.account(key.account).stake_of(key, incarnation).granted,
             .keep = 0});
        return true;
    });
}

// True if it grants any. With no answer at all, the order is refused, and asks again.
bool Covers::serve(Instant now, Session& session, const ClosingUsage& usage) {
    const ClosingKey& key = usage.key;
    const Books& books = office_.books;
    const AccountBook& book = books.account(key.account);
    if (usage.wanted < usage.wanted_min || !session.open || !can_judge(now, key)) return false;
    const Quantity held = book.stake_of(key, session.incarnation).held();
    const Bid bid = held > 0 ? usage.bid.with(book.bid_of(key, session.incarnation)) : usage.bid;
    const Quantity unspent = std::max<Quantity>(0, held - usage.resting);
    const auto lacking = [&](Quantity lots) { return std::max<Quantity>(0, lots - unspent); };
    ArrayFit fit{};
    for (const Quantity lots : {lacking(usage.wanted), lacking(usage.wanted_min)}) {
        fit = fit_of(usage, session.incarnation, lots, bid);
        if (fit == ArrayFit::free || fit == ArrayFit::takes_room) {
            grant(now, session, key, lots, bid);
            if (fit == ArrayFit::takes_room) hold_back(now, session);
            if (fit == ArrayFit::free) untold_.erase({key, session.incarnation});
            return true;
        }
        if (usage.wanted == usage.wanted_min) break;
    }
    if (fit != ArrayFit::unasked) questions_.erase(key);
    if ((fit == ArrayFit::unasked && put_to_model(now, key, lacking(usage.wanted_min))) ||
        fit == ArrayFit::unsure || book.in_transit != 0 || book.counted_twice != 0 ||
        unspent > usage.wanted_min || has_unspent(key, session)) {
        return false;
    }
    session.closings.push_back({.key = key,
                                .granted = book.stake_of(key, session.incarnation).granted,
                                .order_max = usage.wanted_min - 1,
                                .bid = usage.bid});
    return false;
}

ArrayFit Covers::fit_of(const ClosingUsage& usage, Incarnation incarnation, Quantity lots,
                        Bid bid) {
    if (!has_arrays())
        return is_free(usage, incarnation, lots, bid) ? ArrayFit::free : ArrayFit::unasked;
    const Books& books = office_.books;
    const Basis basis{books.reference(), books.account(usage.key.account), nullptr,
                      office_.settings.price_threshold};
    const Bid feared = at_worst(bid, usage.key, books.reference(), marks_);
    const ArrayFit fit = fit_by_arrays(basis, marks_, usage.key, incarnation, lots, feared);
    return fit == ArrayFit::beyond && feared != bid ? ArrayFit::unsure : fit;
}

// Orders that gateways have paid for are in no group here. So they must still fit the room without
// any slack, or they may be resting on the very slack that this would spend.
bool Covers::can_judge(Instant now, const ClosingKey& key) const {
    const Books& books = office_.books;
    const AccountBook& book = books.account(key.account);
    if (book.run_completed == 0 || !is_room_known(books, key.account) || !marks_.are_fresh(now) ||
        books.halt_of(key.account) != Halt::none || !books.reference().is_listed(key.instrument)) {
        return false;
    }
    const Safety& safety = states_[books.place_of(key.account)].safety;
    const double by_scenario = std::max(safety.least - safety.capacity.all, 0.0);
    const double paid = std::max(safety.fit.claimed, to_double(book.claimed)) + by_scenario;
    if (safety.pending_run ||
        (!has_arrays() && paid > std::max(safety.fit.capacity + by_scenario, 0.0)))
        return false;
    if (!marks_.doubts.has_any(Grade::jump)) return true;
    const auto has_jumped = [&](InstrumentId id) {
        return grade_of(id, books.reference(), marks_) == Grade::jump;
    };
    return !has_jumped(key.instrument) &&
           std::ranges::none_of(holdings_beside(book, key.instrument, books.reference()),
                                has_jumped);
}

// It must take no room at the run's prices, none at the present ones, and none where doubted ones
// may be. What is unspent was judged at older prices, so it is judged again with the new lots.
bool Covers::is_free(const ClosingUsage& usage, Incarnation incarnation, Quantity lots, Bid bid) {
    const ClosingKey& key = usage.key;
    const Reference& reference = office_.books.reference();
    auto book = group_book(office_.books.account(key.account), key.instrument, reference);
    if (!book) return false;
    const auto room_with = [&](AccountBook part, Quantity more, Bid each) {
        each = at_worst(each, key, reference, marks_);
        part.closing_stake(key, incarnation).granted += more;
        ClosingStake& worst = part.closing_stake(key.with(Right::bid), incarnation);
        worst.granted = each.price;
        worst.returned = each.slip;
        Room room;
        room.value({reference, part}, marks_);
        return room;
    };
    const Quantity unspent =
        std::max<Quantity>(0, book->stake_of(key, incarnation).held() - usage.resting);
    bool others_take_room = false;
    const auto takes_no_room = [&] {
        const Room before = room_with(*book, -unspent, book->bid_of(key, incarnation));
        const Room after = room_with(*book, lots, bid);
        const double rounding = 1e-4 + 1e-13 * std::abs(before.prospect());
        others_take_room = before.by_run().least < before.by_run().least_without_adopted - rounding;
        const auto prospects_with = [&](Quantity more, Bid each) {
            std::vector<double> all;
            AccountBook there = *book;
            for (const auto& outcome : doubted_outcomes(*book, key, more, reference, marks_)) {
                there.outcome = outcome;
                all.push_back(room_with(there, more, each).prospect());
            }
            return all;
        };
        return after.by_run().least >= before.by_run().least - rounding &&
               after.prospect() >= before.prospect() - rounding &&
               std::ranges::equal(
                   prospects_with(lots, bid),
                   prospects_with(-unspent, book->bid_of(key, incarnation)),
                   [&](double with, double without) { return with >= without - rounding; });
    };
    if (!takes_no_room()) return false;
    if (!others_take_room || states_[office_.books.place_of(key.account)].safety.fit.capacity >= 0)
        return true;
    // Orders that don't fit have paid for no slack in their other tail. So only a close passes, and
    // only if it would without them.
    const Quantity closable = -signed_quantity(key.side, book->position_in(key.instrument));
    if (covered_lots(*book, key) + lots > closable) return false;
    const auto is_other = [&](const auto& each) {
        return each.instrument != key.instrument || each.side != key.side;
    };
    std::erase_if(book->resting, is_other);
    std::erase_if(book->closings, [&](const ClosingStake& each) { return is_other(each.key); });
    return takes_no_room();
}

void Covers::grant(Instant now, Session& session, const ClosingKey& key, Quantity lots, Bid bid) {
    const AccountBook& book = office_.books.account(key.account);
    const Incarnation incarnation = session.incarnation;
    if (const Bid before = book.bid_of(key, incarnation); bid != before) {
        office_.commit(records::ClosingMoved{key.with(Right::bid), incarnation,
                                             bid.price - before.price, bid.slip - before.slip});
    }
    if (lots != 0) office_.commit(records::ClosingMoved{key, incarnation, lots, 0});
    questions_.erase(key);
    Grounds& kept = grounds_[{key, incarnation}] = {.until = now + grounds_kept_for};
    const Reference& reference = office_.books.reference();
    for (const InstrumentId id : holdings_beside(book, key.instrument, reference)) {
        if (id != key.instrument)
            kept.quotes.emplace_back(id, Quote::of(id, reference.contract(id), marks_.ticks()));
    }
    const model::Underlyings& names = marks_.underlyings();
    const Terms& terms = states_[office_.books.place_of(key.account)].safety.terms;
    const CoverGrounds grounds{names.snapshot()[names.slot_of(key.instrument)],
                               marks_.volatilities()[index_of(key.instrument)],
                               terms.stop != Reason::none};
    session.closings.push_back({.key = key,
                                .granted = book.stake_of(key, incarnation).granted,
                                .errand = Errand::cover,
                                .bid = bid,
                                .grounds = grounds});
}

// What another order has been granted and not spent may be all that is in the way.
bool Covers::has_unspent(const ClosingKey& key, const Session& asker) const {
    const auto is_unspent = [&](const ClosingStake& stake) {
        const std::optional<Seat> seat = office_.books.seat_of(stake.incarnation);
        if (!seat || stake.key.right != Right::cover) return false;
        if (stake.key == key && stake.incarnation == asker.incarnation) return false;
        return stake.held() > sessions_.all()[*seat].resting_in(stake.key);
    };
    return std::ranges::any_of(office_.books.account(key.account).closings, is_unspent);
}

// False if the model has nothing more to say about these lots.
bool Covers::put_to_model(Instant now, const ClosingKey& key, Quantity lots) {
    const AccountBook& book = office_.books.account(key.account);
    const Quantity closable = -signed_quantity(key.side, book.position_in(key.instrument));
    const Quantity in_all = covered_lots(book, key) + lots;
    if (!has_arrays() &&
        (book.outcome.source != model::Source::limit || lots == 0 || in_all > closable))
        return false;
    // Arrays serve any number of lots.
    const Quantity asked = has_arrays() ? 1 : in_all;
    Question& question = questions_[key];
    if (question.lots != asked) question = {asked, book.run_started};
    const bool is_open = book.run_completed <= question.after_run;
    if (is_open) question.until = now + question_kept_for;
    return is_open;
}

bool Covers::waits_beyond(AccountId id, std::uint64_t run) const {
    for (auto each = questions_.lower_bound({id}); each != questions_.end(); ++each) {
        if (each->first.account != id) break;
        if (each->second.after_run >= run) return true;
    }
    return false;
}

std::vector<Position> Covers::closings_of(AccountId id) const {
    const AccountBook& book = office_.books.account(id);
    std::vector<Position> closings;
    std::map<ClosingKey, Quantity> listed;
    const auto raise_to = [&](const ClosingKey& key, Quantity lots) {
        lots = std::min(lots, -signed_quantity(key.side, book.position_in(key.instrument)));
        if (lots <= listed[key]) return;
        const Quantity added = lots - std::exchange(listed[key], lots);
        closings.push_back({key.instrument, 0, signed_quantity(key.side, added)});
    };
    for (const ClosingStake& stake : book.closings) {
        // That of no incarnation is held by adopted orders.
        const bool is_adopted =
            stake.key.right == Right::close && stake.incarnation == Incarnation{};
        if (stake.held() <= 0 || (stake.key.right != Right::cover && !is_adopted)) continue;
        raise_to(stake.key.with(Right::cover), covered_lots(book, stake.key.with(Right::cover)));
    }
    for (auto each = questions_.lower_bound({id}); each != questions_.end(); ++each) {
        if (each->first.account != id) break;
        raise_to(each->first, each->second.lots);
    }
    return closings;
}

}  // namespace headroom::ledger
