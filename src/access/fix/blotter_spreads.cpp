// A NewOrderMultileg becomes one ticket for each leg. See SpreadPart.
#include "fix/blotter.h"
#include "fix/instrument_names.h"
#include "fix/order_fields.h"
#include "protocol/spread.h"

namespace headroom::fix {

struct Blotter::ReadLeg : Multileg::Leg {
    Instruction instruction;
    std::string listed;
    InstrumentId instrument{};
};

Result<> Blotter::read_legs(const Incoming& message, std::vector<ReadLeg>& legs, Reason& reason) {
    auto multileg = read_multileg(message);
    if (!multileg) return tl::unexpected(multileg.error());
    for (Multileg::Leg& each : multileg->legs) {
        ReadLeg& leg = legs.emplace_back(ReadLeg{std::move(each)});
        const Incoming& order = leg.order;
        auto sound = check_fields(order).and_then([&] { return read(order, leg.instruction); });
        if (!sound) return sound;
        if (!suits_a_spread(leg.instruction.order.handling))
            return failure("a spread can't be an iceberg, post-only, at the open or at the close");
        if (multileg->is_reversed) leg.instruction.order.price.micros *= -1;
        const auto listed = find_symbol(order, order.field(tag::symbol), naming_in(order));
        const auto id = listed ? switchboard_.backend().find_instrument(*listed) : std::nullopt;
        if (!id) {
            reason = if_leased(listed ? Reason::unknown_instrument : Reason::invalid_order);
            return failure("leg {}: {}", legs.size(), listed ? *listed : listed.error());
        }
        if (std::ranges::count(std::span(legs).first(legs.size() - 1), id, &ReadLeg::instrument) !=
            0)
            return failure("two legs are in {}", *listed);
        leg.listed = *listed;
        leg.instrument = *id;
    }
    return weigh_legs(legs, multileg->is_reversed);
}

Result<> Blotter::weigh_legs(std::vector<ReadLeg>& legs, bool is_reversed) {
    frontend::Backend& backend = switchboard_.backend();
    std::vector<SpreadShape::Leg> terms;
    for (const ReadLeg& leg : legs) {
        if (!backend.find_venue(leg.order.field(tag::ex_destination)) &&
            backend.exchange_of(leg.instrument) != backend.exchange_of(legs.front().instrument))
            return failure("{} and {} trade at different exchanges", legs.front().listed,
                           leg.listed);
        const Order& order = leg.instruction.order;
        terms.push_back({order.side, order.quantity, backend.multiplier_of(leg.instrument),
                         backend.kind_of(leg.instrument) == "stock"});
    }
    const auto shape = SpreadShape::of(terms);
    if (!shape) {
        return failure(
            "the legs must have one multiplier, but for shares in whole multiples of it, and no "
            "ratio may be over {}",
            SpreadShape::weight_max);
    }
    for (std::size_t leg = 0; leg < legs.size(); ++leg)
        legs[leg].part.weight = is_reversed ? -shape->weight_of(leg) : shape->weight_of(leg);
    return {};
}

void Blotter::on_new_spread(const Incoming& message) {
    if (answer_if_seen(message, std::nullopt)) return;
    if (store_.is_full())
        return turn_away(message, Reason::too_many_orders, text_of(Reason::too_many_orders));
    const std::string& name = message.field(tag::cl_ord_id);
    Ticket& head = store_.add_ticket(name);
    SpreadPart whole = head_part_of(message);
    whole.head = head.number;
    head.account = message.field(tag::account);
    head.side = whole.side;
    head.spread = {whole};
    read_sound_terms(message, head.legs.front());
    std::vector<ReadLeg> legs;
    Reason reason = Reason::invalid_order;
    if (const auto sound = read_legs(message, legs, reason); !sound) {
        record_denial(message, reason, sound.error());
        return lifecycle_.deny(head, reason, text_of(reason) + "; " + sound.error());
    }
    if (deny_if_old(head, message)) return;
    for (std::size_t index = 0; index < legs.size(); ++index) {
        auto& [order, part] = static_cast<Multileg::Leg&>(legs[index]);
        Instruction& instruction = legs[index].instruction;
        const bool is_head = index + 1 == legs.size();
        // No ClOrdID can have the separator.
        Ticket& ticket =
            is_head ? head : store_.add_ticket(fmt::format("{}{}{}", name, separator, index));
        ticket.spread = {is_head ? whole : SpreadPart{head.number, name}};
        ticket.spread.front().ref_id = part.ref_id;
        ticket.spread.front().ratio = part.ratio;
        ticket.spread.front().weight = part.weight;
        ticket.account = message.field(tag::account);
        ticket.symbol = order.field(tag::symbol);
        ticket.side = order.field(tag::side);
        if (legs[index].listed != ticket.symbol) ticket.listed = legs[index].listed;
        ticket.naming = naming_in(order);
        instruction.order.handling = as_leg(instruction.order.handling, index, legs.size());
        ticket.handlings = {instruction.order.handling};
        ticket.expires_us = instruction.expires_us;
        ticket.legs.front().quantity = instruction.order.quantity;
        ticket.legs.front().price = instruction.order.price;
        instruction.wants_room = false;  // A leg's own figures say nothing of its spread's.
        check(ticket, instruction);
    }
}

Ticket& Blotter::head_of(Ticket& ticket) {
    const bool is_other = ticket.head() != ticket.number && store_.can_find(ticket.head());
    Ticket* head = is_other ? store_.find(ticket.head()) : nullptr;
    return head != nullptr ? *head : ticket;
}

void Blotter::note_departure(const Ticket& ticket) {
    if (ticket.spread.empty()) [[likely]]
        return departures_.note(ticket, store_.last_exec_id());
    if (ticket.head() == ticket.number) departures_.note(as_spread(ticket), store_.last_exec_id());
}

}  // namespace headroom::fix
