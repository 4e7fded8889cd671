#include "ledger/limits/ruling.h"

#include <boost/range/adaptor/reversed.hpp>
#include <map>

#include "ledger/limits/spread_losses.h"

namespace headroom::ledger {
namespace {

// Of what orders lose. A gateway's floats and these doubles differ by less.
constexpr double loss_rounding = 1e-5;
constexpr double excess_min = 1e-3;

struct Valued {
    model::CellLosses losses{};  // For all its lots.
    const RestingOrder* order = nullptr;
    const model::CellMap* cells = nullptr;
    const model::CellLosses* values = nullptr;  // Of one lot, traded its way.
    bool closes = false;                        // It is within a holding, oldest first.
    bool is_cancelled = false;
    // For a spread, in place of the cells. `order` is then its last leg.
    std::shared_ptr<const model::Losses> netted;

    [[nodiscard]] double loss_in(std::size_t scenario) const {
        return netted ? (*netted)[scenario] : losses[(*cells)[scenario]];
    }
    // A stop-loss always is. So is a close at the market of a holding that loses there.
    [[nodiscard]] bool is_spared_in(std::size_t scenario) const {
        if (!closes) return false;
        const model::Cell cell = (*cells)[scenario];
        if (order->is_stop != 0 || cell == model::worst_cell) return true;
        return order->is_market != 0 && (*values)[cell] >= (*values)[model::still];
    }
};

// A bid below the market is valued at the market, which grows with every rally. But it trades only
// once the market is back at its price, so no more is proved than that, or than it was charged.
double part_proved(const RestingOrder& order, double bid, double cost,
                   const model::CellLosses& values) {
    const double worst = cost - std::ranges::min(std::span(values).first(model::cell_count));
    if (order.side != Side::buy || bid < 0 || bid >= values[model::still] || worst <= 0) return 1;
    return std::clamp(to_double(order.token.unit_charge) / worst, bid / values[model::still], 1.0);
}

class Valuer {
public:
    Valuer(const Basis& basis, Marks& marks, Prices prices)
        : basis_(basis), marks_(marks), prices_(prices) {}

    // Call it oldest first.
    Valued value(const RestingOrder& order) {
        const Contract& contract = basis_.reference.contract(order.instrument);
        const Marks::Slot slot = marks_.underlyings().slot_of(order.instrument);
        const auto [place, is_new] = sides_.try_emplace({order.instrument, order.side});
        auto& [values, closables] = place->second;
        if (is_new) {
            model::value_by_cell(marks_.live(order.instrument, contract), marks_.price(slot),
                                 sign_of(order.side), values);
            closables.fill(-signed_quantity(order.side, basis_.book.position_in(order.instrument)));
        }
        Quantity& closable = closables[order.is_stop != 0 ? 1 : 0];
        const bool is_protective = order.is_stop != 0 && order.reduce_only != 0;
        Valued valued{.order = &order,
                      .cells = &marks_.underlyings().cells(slot),
                      .values = &values,
                      .closes = is_protective || order.quantity <= closable};
        if (valued.closes) closable -= order.quantity;

        const double bid = sign_of(order.side) * to_double(order.price) * contract.multiplier;
        double cost = std::max(values[model::still], bid);
        if (order.token.unit_charge <= covered_charge) {
            // Its token says nothing of the price that it was approved at.
            if (prices_ == Prices::excused || is_protective) cost = values[model::still];
        } else if (prices_ == Prices::excused || is_protective) {
            const double least = std::ranges::min(std::span(values).first(model::cell_count));
            cost = std::min(cost, least + to_double(order.token.unit_charge));
        }
        const double lots =
            (1 - loss_rounding) * order.quantity * part_proved(order, bid, cost, values);
        for (int cell = 0; cell < model::cell_count; ++cell) {
            valued.losses[cell] = lots * std::max(0.0, cost - values[cell]);
        }
        valued.losses.set_worst();
        return valued;
    }

    // Call it for each leg, oldest first. It gives the spread with its last, if all have come. No
    // token tells what a spread was charged, so nothing is proved of it while prices are excused.
    std::optional<Valued> add_leg(const RestingOrder& leg) {
        const SpreadLegs* legs = spreads_.add(leg);
        if (legs == nullptr || prices_ == Prices::excused) return std::nullopt;
        model::Losses losses;
        set_netted(*legs, basis_.reference, marks_, losses);
        for (double& loss : losses) loss *= 1 - loss_rounding;
        return Valued{.order = &leg, .netted = std::make_shared<const model::Losses>(losses)};
    }

private:
    struct OneSide {
        model::CellLosses values{};
        // By other orders, and by stops. A target and a stop may rest on the same lots.
        std::array<Quantity, 2> closables{};
    };

    const Basis& basis_;
    Marks& marks_;
    const Prices prices_;
    std::map<std::pair<InstrumentId, Side>, OneSide> sides_;
    SpreadGatherer spreads_;
};

// What some orders lose together.
class Load {
public:
    Load(const Reference& reference, const Marks& marks, model::GroupSums groups)
        : reference_(reference), marks_(marks), groups_(std::move(groups)) {}

    void add(const Valued& each, double times) {
        if (each.netted)
            return model::for_scenarios(
                [&](std::size_t s) { losses_[s] += times * each.loss_in(s); });
        model::CellLosses losses = each.losses;
        for (double& loss : losses) loss *= times;
        model::add(losses_, losses, *each.cells);
        const InstrumentId id = each.order->instrument;
        groups_.add(part, id, marks_.live(id, reference_.contract(id)), losses,
                    {marks_.price(marks_.underlyings().slot_of(id)), each.order->side,
                     times * (1 - loss_rounding) * each.order->quantity});
        spared_.reset();
    }
    double over(const model::Losses& room, std::size_t scenario) {
        if (!spared_) spared_ = groups_.spared(part);
        return losses_[scenario] - *spared_ - room[scenario];
    }
    // How far it is beyond the room where it is furthest, and where that is.
    std::pair<double, std::size_t> most_over(const model::Losses& room) {
        std::pair<double, std::size_t> most{-HUGE_VAL, 0};
        for (std::size_t s = 0; s < scenarios_max; ++s) most = std::max(most, {over(room, s), s});
        return most;
    }

private:
    static constexpr auto part = model::GroupSums::Part::open_orders;

    const Reference& reference_;
    const Marks& marks_;
    model::GroupSums groups_;
    model::Losses losses_{};
    std::optional<double> spared_;
};

// What can't deepen the positions' own deficit has room.
model::Losses with_depth(const model::Losses& bare) {
    model::Losses room = bare;
    const double depth = std::max(0.0, -model::least(room));
    for (double& each : room) each += depth;
    return room;
}

// Takes the fullest scenario, cancels the newest orders that lose there until it fits, and so on.
// Only a scenario that is overdrawn in both rooms shows which orders are at fault.
std::vector<Token> choose_cancels(std::vector<Valued>& orders, Load& load,
                                  const Room::Unloaded& rooms) {
    model::Losses room = with_depth(rooms.by_run);
    std::ranges::transform(room, with_depth(rooms.present), room.begin(), std::ranges::max);
    std::vector<Token> cancels;
    while (true) {
        const auto [over, scenario] = load.most_over(room);
        if (over <= excess_min) return cancels;
        for (Valued& each : boost::adaptors::reverse(orders)) {
            if (load.over(room, scenario) <= excess_min) break;
            if (each.is_cancelled || each.loss_in(scenario) <= 0 || each.is_spared_in(scenario))
                continue;
            each.is_cancelled = true;
            cancels.push_back(each.order->token);
            load.add(each, -1);
        }
        room[scenario] = HUGE_VAL;  // What is left there is spared.
    }
}

}  // namespace

Ruling judge(const Basis& basis, Marks& marks, std::span<const RestingOrder> orders,
             Prices prices) {
    Room::Unloaded rooms;
    Basis exact = basis;
    exact.is_exact = true;
    Room().value(exact, marks, &rooms);
    if (prices == Prices::excused) {
        for (double& room : rooms.by_run) room += rooms.lost_on_fills;
    }
    Valuer valuer(basis, marks, prices);
    std::vector<Valued> valued;
    valued.reserve(orders.size());
    Load load(basis.reference, marks, std::move(rooms.groups));
    for (auto order = orders.rbegin(); order != orders.rend(); ++order) {
        // Until a jump is over, nothing is known of what an order in it loses.
        if (grade_of(order->instrument, basis.reference, marks) == Grade::jump) continue;
        // Scenarios that stand for whole groups net no legs.
        const bool nets = is_leg(*order) && !model::has_groups(marks.model.source);
        const auto each = nets ? valuer.add_leg(*order) : valuer.value(*order);
        if (each) load.add(valued.emplace_back(*each), 1);
    }
    const auto [by_run, scenario] = load.most_over(rooms.by_run);
    const double excess = std::min(by_run, load.most_over(rooms.present).first);
    if (excess <= excess_min) return {};
    return {excess, static_cast<std::uint8_t>(scenario), choose_cancels(valued, load, rooms)};
}

}  // namespace headroom::ledger
