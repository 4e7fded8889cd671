#include "gateway/credit/credit.h"

#include "gateway/board.h"
#include "gateway/jump_charge.h"
#include "gateway/ring.h"

namespace headroom::gateway {
namespace {

bool is_in_doubt(const Board& board, const OpenOrder& order) {
    const InstrumentLine& line = board.instruments[index_of(order.instrument)];
    return span_of(board, board.shard_of(order.account), order.instrument, line.specification(),
                   board.mark_of(line), model::sudden_ranges)
        .is_jump();
}

}  // namespace

Credit::Credit(Board& board)
    : board_(board),
      purses_(board.credit, board.accounts.size()),
      slips_read_(purses_.table() != nullptr ? purses_.table()->slips_read.load() : 0),
      streams_(std::size_t{board.topology.shards} * board.topology.exchanges) {}

CreditPath Credit::path_of(AccountId account) const {
    return account == any_account ? CreditPath{} : purses_.table()->paths[raw(account)].load();
}

bool Credit::on_tree(const CreditTree& tree) {
    if (tree.edition <= purses_.tree().edition) return false;
    const bool was_on = is_on();
    const bool must_recount = purses_.on_tree(tree);
    if (was_on != is_on()) {
        holds_ = {};
        amends_.clear();
        streams_unknown_ = 0;
        for (Stream& stream : streams_) {
            stream.unbooked.assign(is_on() && stream.heard - stream.booked > Money{},
                                   {stream.heard, any_account});
            streams_unknown_ += stream.unbooked.size();
        }
    }
    if (!must_recount) return false;
    paths_edition_ = tree.edition;
    for (const Stream& stream : streams_) {
        for (const Fill& fill : stream.unbooked)
            purses_.add_fill(path_of(fill.account), fill.amount);
    }
    return is_on();
}

// For an order that the check did not value.
ByKind Credit::lot_of(const OpenOrder& order, const Leg& leg) const {
    const double market = board_.value_of(order.instrument);
    return {leg.closes ? Money{} : leg.unit_charge,
            value_of_lot(order.side, leg.price, market,
                         board_.instruments[index_of(order.instrument)].multiplier())};
}

Credit::Hold& Credit::hold_at(Place place) {
    if (place >= holds_.size()) [[unlikely]]
        holds_.resize(std::bit_ceil(std::size_t{place} + 1));
    return holds_[place];
}

// The limits that have stayed the same still count it. The others have forgotten it.
void Credit::take_new_path(Hold& hold, AccountId account) {
    purses_.release_since(hold.edition, hold.path, hold.amount);
    hold = {hold.lot, {}, path_of(account), paths_edition_};
}

void Credit::recount(Place place, const OpenOrder& order, const Leg& own, const Leg* amend) {
    Hold& hold = hold_at(place);
    if (hold.path.empty()) hold = {lot_of(order, own), {}, path_of(order.account), paths_edition_};
    if (amend != nullptr)
        amends_.try_emplace(place, Pending{lot_of(order, *amend), amend->quantity});
    update(place, order);
}

void Credit::read_slip(std::uint64_t serial, const RingRecord& record, bool is_own) {
    CreditTable& table = *purses_.table();
    const CreditTable::FiledSlip& filed = table.slips[slips_read_ % CreditTable::slips_max];
    slip_ = nullptr;
    decided_ = record.decided;
    limit_ = record.price;
    if (filed.serial.load(std::memory_order_acquire) != serial) return;
    slip_ = &filed.slip;
    ++slips_read_;
    if (verdict_of(record.reason) == Verdict::block) {
        if (is_own) purses_.on_block(*slip_);
    } else if (!record.approves()) {
        if (is_own) purses_.on_refusal(record.decided, *slip_);
    } else if (is_own) {
        purses_.on_taken(*slip_);
    } else {
        // Its incarnation ended without seeing this, and so took too much off the table.
        CreditTable::for_each_key(slip_->path, [&](CreditKey key) {
            CreditTable::add(table.lines[key.place()].allowed, slip_->amount[key.kind]);
        });
    }
}

void Credit::open(Place place, const OpenOrder& order, const Leg& leg) {
    const CreditPath path = path_of(order.account);
    if (path.empty()) return;
    hold_at(place) = {slip_ != nullptr ? slip_->lot : lot_of(order, leg), {}, path, paths_edition_};
    update(place, order);
}

ByKind Credit::amount_of(Place place, const OpenOrder& order) const {
    const ByKind lot = holds_[place].lot;
    const auto amend = amends_.empty() ? amends_.end() : amends_.find(place);
    ByKind amount;
    for (const CreditKind kind : credit_kinds) {
        amount[kind] =
            amend == amends_.end()
                ? for_lots(lot[kind], order.open())
                : held_while_amending(lot[kind], order.open(), amend->second.lot[kind],
                                      std::max(amend->second.quantity - order.filled, 0));
    }
    return amount;
}

// The check goes by the token and the present market. The order may hold less, if it was
// reduce-only or is a sale that the market has risen from. With no more lots, that keeps its value.
// At no bolder price either, only its own retreat frees margin, and not while a figure is in doubt.
bool Credit::amend(Place place, const OpenOrder& order, const Leg& leg) {
    if (place >= holds_.size() || holds_[place].path.empty()) return true;
    const Hold& hold = holds_[place];
    const bool starts_to_open = order.closes && !leg.closes;
    ByKind lot = slip_ != nullptr ? slip_->lot : lot_of(order, leg);
    if (leg.quantity <= order.quantity) {
        const double multiplier = board_.instruments[index_of(order.instrument)].multiplier();
        lot.daily_value = std::min(lot.daily_value,
                                   std::max(hold.lot.daily_value, lot_value(limit_, multiplier)));
        const double retreat =
            sign_of(order.side) * (to_double(order.price) - to_double(leg.price));
        if (retreat >= 0 && !leg.closes) {
            const Money held = std::max(hold.lot.margin, order.unit_charge);
            const double spared = is_in_doubt(board_, order) ? 0 : retreat * multiplier;
            lot.margin =
                std::max(lot.margin, held - money_below(std::min(spared, to_double(held))));
        }
    }
    if (starts_to_open) lot.margin = std::max(lot.margin, leg.unit_charge);
    amends_[place] = {lot, leg.quantity};
    if (slip_ != nullptr || starts_to_open) {
        ByKind added = amount_of(place, order);
        ByKind lacking;
        for (const CreditKind kind : credit_kinds) {
            added[kind] -= hold.amount[kind];
            lacking[kind] = added[kind] - (slip_ != nullptr ? slip_->amount[kind] : Money{});
        }
        if (!purses_.try_to_take(hold.path, lacking)) {
            purses_.on_refusal(decided_, {.path = hold.path, .amount = added});
            amends_.erase(place);
            return false;
        }
    }
    update(place, order);
    return true;
}

void Credit::settle_amend(Place place, const OpenOrder& order, bool is_accepted) {
    const auto amend = amends_.find(place);
    if (amend == amends_.end()) return;
    if (is_accepted) holds_[place].lot = amend->second.lot;
    amends_.erase(amend);
    update(place, order);
}

void Credit::update(Place place, const OpenOrder& order, bool has_ended) {
    if (place >= holds_.size() || holds_[place].path.empty()) return;
    Hold& hold = holds_[place];
    if (hold.edition != paths_edition_) [[unlikely]]
        take_new_path(hold, order.account);
    const ByKind before =
        std::exchange(hold.amount, has_ended ? ByKind{} : amount_of(place, order));
    purses_.hold(hold.path, {hold.amount.margin - before.margin,
                             hold.amount.daily_value - before.daily_value});
    if (has_ended) hold.path = {};
}

void Credit::on_fill(AccountId account, InstrumentId instrument, VenueId venue, const Report& fill,
                     Money charge, bool closes, Place place) {
    const Topology& topology = board_.topology;
    Stream& stream = streams_[board_.exchange_of(instrument, venue) * topology.shards +
                              board_.shard_of(account)];
    stream.heard += charge;
    if (!is_on()) return;
    const Money lot = lot_value(fill.price, board_.instruments[index_of(instrument)].multiplier());
    if (place < holds_.size() && !holds_[place].path.empty())
        charge = std::max(charge, for_lots(holds_[place].lot.margin, fill.quantity));
    const ByKind amount{closes ? Money{} : charge, for_lots(lot, fill.quantity)};
    stream.unbooked.push_back({stream.heard, account, amount});
    purses_.add_fill(path_of(account), amount);
    end_fills(stream, stream.booked);
}

// The two streams' fills are no longer in the order of their booking, so each waits for all.
void Credit::move_fills(AccountId account, std::uint32_t exchange, std::uint32_t giver,
                        Total filled) {
    moves_known_[giver] = UINT32_MAX;
    Stream& from = streams_[exchange * board_.topology.shards + giver];
    Stream& to = streams_[exchange * board_.topology.shards + board_.shard_of(account)];
    from.heard += Total{} - filled;
    from.booked += Total{} - filled;
    to.heard += filled - Total{};
    for (const Fill& fill : std::exchange(from.unbooked, {})) {
        (fill.account == account ? to : from).unbooked.push_back(fill);
        // It stands for fills of any account, from before there was a tree.
        if (fill.account == any_account) to.unbooked.push_back(fill), ++streams_unknown_;
    }
    for (Stream* stream : {&from, &to}) {
        for (Fill& fill : stream->unbooked) fill.through = stream->heard;
    }
}

void Credit::on_moves_known(std::uint32_t shard, std::uint32_t moves) {
    moves_known_[shard] = moves;
    for (std::size_t each = shard; each < streams_.size(); each += board_.topology.shards)
        take_told(streams_[each]);
}

void Credit::take_told(Stream& stream) {
    if (stream.told != BookedTotal{} && stream.told.moves == moves_known_[stream.told.shard])
        end_fills(stream, stream.booked = stream.told.total);
}

void Credit::end_fills(Stream& stream, Total booked) {
    auto& fills = stream.unbooked;
    for (; !fills.empty() && booked - fills.front().through >= Money{}; fills.pop_front()) {
        purses_.end_fill(path_of(fills.front().account), fills.front().amount);
        streams_unknown_ -= fills.front().account == any_account ? 1 : 0;
    }
}

void Credit::on_update(const CreditUpdate& update) {
    const Topology& topology = board_.topology;
    for (const BookedTotal& each : update.booked) {
        if (each.shard >= topology.shards || each.exchange >= topology.exchanges) continue;
        Stream& stream = streams_[each.exchange * topology.shards + each.shard];
        stream.told = each;
        take_told(stream);
    }
    purses_.on_update(update);
}

// Nothing more will be booked from there.
void Credit::on_retired(std::uint32_t exchanges) {
    for (std::size_t each = 0; each < streams_.size(); ++each) {
        if ((exchanges >> each / board_.topology.shards & 1) != 0)
            end_fills(streams_[each], streams_[each].heard);
    }
}

void Credit::settle() {
    if (purses_.table() == nullptr) return;
    publish(purses_.table()->slips_read, slips_read_);
    purses_.settle();
}

void Credit::on_tick(Instant now) {
    if (!is_on()) return;
    const bool has_lease = now < board_.shards[credit_home].lease_until.load();
    if (std::exchange(has_lease_, has_lease) && !has_lease) purses_.freeze_all();
    purses_.on_tick(now, board_.retry_after_us.load() * 1us);
}

void Credit::report_all() {
    told_ = {};
    purses_.report_all();
}

void Credit::take_report(std::vector<CreditReport>& reports) {
    if (!is_on()) return;
    const std::pair state{purses_.tree().edition, streams_unknown_ == 0 && !is_recounting_};
    CreditReport report{state.first, state.second};
    purses_.take_usage(report.usage);
    if (std::exchange(told_, state) != state || !report.usage.empty())
        reports.push_back(std::move(report));
}

}  // namespace headroom::gateway
