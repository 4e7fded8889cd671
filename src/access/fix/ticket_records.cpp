#include "fix/ticket_records.h"

namespace headroom::fix {
namespace {

// Before a ticket that lacks so many of its first legs and names.
struct Unchanged {
    std::uint32_t legs = 0;
    std::uint32_t names = 0;
};

std::optional<Ticket> decode_ticket(Bytes record) {
    if (auto ticket = wire::decode<Ticket>(record)) return ticket;
    // Earlier versions end before some fields, which are then zero or empty.
    Buffer lengthened(record.begin(), record.end());
    lengthened.resize(record.size() + sizeof(Ticket));
    Bytes rest = lengthened;
    Ticket ticket;
    if (!wire::take(rest, ticket) || rest.size() > sizeof(Ticket)) return std::nullopt;
    return ticket;
}

// Moves all but the last two out of `items`, and back when it ends.
template <class Item>
class OnlyLastTwo {
public:
    explicit OnlyLastTwo(std::vector<Item>& items) : items_(items), all_(std::move(items)) {
        items_.assign(all_.begin() + left_out(), all_.end());
    }
    ~OnlyLastTwo() { items_ = std::move(all_); }
    OnlyLastTwo(const OnlyLastTwo&) = delete;
    OnlyLastTwo& operator=(const OnlyLastTwo&) = delete;

    [[nodiscard]] std::uint32_t left_out() const {
        return std::max<std::size_t>(all_.size(), 2) - 2;
    }

private:
    std::vector<Item>& items_;
    std::vector<Item> all_;
};

// `earlier` may have fewer than `count`, in a damaged file or until a rewrite has come to it.
template <class Item>
void put_after(std::vector<Item>& earlier, std::size_t count, std::vector<Item>& later) {
    earlier.resize(std::min(earlier.size(), count));
    std::ranges::move(later, std::back_inserter(earlier));
    later.swap(earlier);
}

}  // namespace

void append_change(SessionLog& log, Ticket& ticket) {
    if (ticket.legs.size() <= 2 && ticket.names.size() <= 2)
        return log.append(Kind::ticket, ticket);
    // Or the journal would grow with the square of an order's replacements.
    const OnlyLastTwo legs(ticket.legs);
    const OnlyLastTwo names(ticket.names);
    log.append(Kind::change, Unchanged{legs.left_out(), names.left_out()}, ticket);
}

const Ticket* replay_ticket(Kind kind, Bytes record, Tickets& tickets) {
    Unchanged unchanged;
    if (kind == Kind::change ? !wire::take(record, unchanged) : kind != Kind::ticket)
        return nullptr;
    auto changed = decode_ticket(record);
    if (!changed) return nullptr;
    Ticket& ticket = tickets[changed->number];
    put_after(ticket.legs, unchanged.legs, changed->legs);
    put_after(ticket.names, unchanged.names, changed->names);
    return &(ticket = std::move(*changed));
}

void TicketFinder::on_first_reading(Kind kind, Bytes record) {
    if (kind == Kind::owner) client_ = wire::decode<Owner>(record).value_or(Owner{}).client;
    Tickets alone;
    const Ticket* ticket = replay_ticket(kind, record, alone);
    if (ticket != nullptr && std::ranges::count(ticket->names, cl_ord_id_) != 0) {
        number_ = std::max(number_, ticket->number);
    }
}

void TicketFinder::on_second_reading(Kind kind, Bytes record) {
    const Ticket* ticket = replay_ticket(kind, record, found_);
    if (ticket != nullptr && ticket->number != number_) found_.erase(std::uint64_t{ticket->number});
}

}  // namespace headroom::fix
