#include "fix/ticket_records.h"

namespace headroom::fix {
namespace {

// Before a ticket that lacks so many of its first legs and names.
struct Unchanged {
    std::uint32_t legs = 0;
    std::uint32_t names = 0;
};

std::optional<StoredTicket> decode_ticket(Bytes record) {
    if (auto ticket = wire::decode<StoredTicket>(record)) return ticket;
    // Earlier versions end before some fields, which are then zero or empty.
    Buffer lengthened(record.begin(), record.end());
    lengthened.resize(record.size() + sizeof(StoredTicket));
    Bytes rest = lengthened;
    StoredTicket ticket;
    if (!wire::take(rest, ticket) || rest.size() > sizeof(StoredTicket)) return std::nullopt;
    return ticket;
}

// In a record, these follow its number, its names and its legs.
auto usual_of(auto& ticket) {
    return std::tie(ticket.account, ticket.symbol, ticket.side, ticket.account_id,
                    ticket.instrument, ticket.changed_ns, ticket.status, ticket.has_instrument,
                    ticket.new_exec_id);
}

// These come next, unless they are all empty or zero. Last are `stands_for`,
// `cancel_labels`, `origin` and `spread`, as far as they are needed.
auto others_of(auto& ticket) {
    static_assert(boost::pfr::tuple_size_v<StoredTicket> == 32);
    return std::tie(ticket.filled, ticket.value, ticket.executions, ticket.replacing,
                    ticket.cancel_name, ticket.text, ticket.listed, ticket.naming, ticket.handlings,
                    ticket.undone, ticket.undone_value, ticket.expires_us, ticket.undoing_count,
                    ticket.undoings, ticket.worst_prices, ticket.former_token);
}

template <class T>
bool is_blank(const T& value) {
    if constexpr (std::ranges::range<T>) {
        return value.empty();
    } else {
        return value == T{};
    }
}

void visit_each(const auto& fields, auto& visit) {
    std::apply([&](auto&... each) { (visit(each), ...); }, fields);
}

std::optional<StoredTicket> unpack_ticket(Bytes record, Unchanged& unchanged) {
    StoredTicket ticket;
    if (!wire::take(record, ticket.number)) return std::nullopt;
    Unpacker take{record};
    take(ticket.names);
    take(ticket.legs);
    take(unchanged);
    visit_each(usual_of(ticket), take);
    if (!take.rest.empty()) visit_each(others_of(ticket), take);
    if (!take.rest.empty()) take(ticket.stands_for);
    if (!take.rest.empty()) take(ticket.cancel_labels);
    if (!take.rest.empty()) take(ticket.origin);
    if (!take.rest.empty()) take(ticket.spread);
    if (!take.is_sound || ticket.legs.empty()) return std::nullopt;
    return ticket;
}

// `earlier` may have fewer than `count`, in a damaged file or until a rewrite has come to it.
template <class Item>
void put_after(std::vector<Item>& earlier, std::size_t count, std::vector<Item>& later) {
    earlier.resize(std::min(earlier.size(), count));
    std::ranges::move(later, std::back_inserter(earlier));
    later.swap(earlier);
}

}  // namespace

[[gnu::flatten]] Bytes record_of(const StoredTicket& ticket, bool whole, Buffer& room) {
    const auto left_out = [&](const auto& items) -> std::uint32_t {
        return whole ? 0 : std::max<std::size_t>(items.size(), 2) - 2;
    };
    const Unchanged unchanged{left_out(ticket.legs), left_out(ticket.names)};
    Packer packer(room);
    packer.put(bytes_of(ticket.number));
    packer(std::span(ticket.names).subspan(unchanged.names));
    packer(std::span(ticket.legs).subspan(unchanged.legs));
    packer(unchanged);
    visit_each(usual_of(ticket), packer);
    const auto are_blank = [](const auto&... each) { return (is_blank(each) && ...); };
    const bool has_origin = ticket.origin != Origin::request || !ticket.spread.empty();
    const bool has_labels = has_origin || !ticket.cancel_labels.empty();
    const bool has_last = has_labels || ticket.stands_for != 0;
    if (has_last || !std::apply(are_blank, others_of(ticket)))
        visit_each(others_of(ticket), packer);
    if (has_last) packer(ticket.stands_for);
    if (has_labels) packer(ticket.cancel_labels);
    if (has_origin) packer(ticket.origin);
    if (!ticket.spread.empty()) packer(ticket.spread);
    return packer.bytes();
}

std::uint64_t number_in(Bytes record) {
    std::uint64_t number = 0;
    return wire::take(record, number) ? number : 0;
}

void for_each_name(Bytes record, const std::function<void(std::string_view)>& visit) {
    Unpacker take{record.subspan(std::min(record.size(), sizeof(std::uint64_t)))};
    for (std::size_t count = take.count(); count > 0; --count) visit(take.text());
}

std::optional<StoredTicket> ticket_in(Bytes record) {
    Unchanged none;
    return unpack_ticket(record, none);
}

const StoredTicket* replay_ticket(Kind kind, Bytes record, Tickets& tickets) {
    if (kind == Kind::status) {
        const auto found = tickets.find(number_in(record));
        if (found == tickets.end()) return nullptr;
        found->second.status = static_cast<Status>(record.back());
        return &found->second;
    }
    Unchanged unchanged;
    std::optional<StoredTicket> changed;
    if (kind == Kind::ticket) {
        changed = unpack_ticket(record, unchanged);
    } else if (kind == Kind::loose_ticket ||
               (kind == Kind::loose_change && wire::take(record, unchanged))) {
        changed = decode_ticket(record);
    }
    if (!changed) return nullptr;
    StoredTicket& ticket = tickets[changed->number];
    put_after(ticket.legs, unchanged.legs, changed->legs);
    put_after(ticket.names, unchanged.names, changed->names);
    return &(ticket = std::move(*changed));
}

void TicketFinder::on_first_reading(Kind kind, Bytes record) {
    if (kind == Kind::owner) client_ = wire::decode<Owner>(record).value_or(Owner{}).client;
    Tickets alone;
    const StoredTicket* ticket = replay_ticket(kind, record, alone);
    if (ticket != nullptr && std::ranges::count(ticket->names, cl_ord_id_) != 0) {
        number_ = std::max(number_, ticket->number);
    }
}

void TicketFinder::on_second_reading(Kind kind, Bytes record) {
    const StoredTicket* ticket = replay_ticket(kind, record, found_);
    if (ticket != nullptr && ticket->number != number_) found_.erase(std::uint64_t{ticket->number});
}

}  // namespace headroom::fix
