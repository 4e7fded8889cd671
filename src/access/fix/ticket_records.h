// How a session's records hold its tickets.
#pragma once

#include <map>

#include "fix/packing.h"
#include "fix/ticket.h"

namespace headroom::fix {

using Tickets = std::map<std::uint64_t, StoredTicket>;

// Whose session a journal is. Each holder appends it.
struct Owner {
    std::string client;
    std::uint64_t unused = 0;  // Earlier releases named the holder's boot here.
};

// Unless it is to be whole, it lacks the legs and names before the last two. Or the journal would
// grow with the square of an order's replacements.
Bytes record_of(const StoredTicket& ticket, bool whole, Buffer& room);
std::uint64_t number_in(Bytes record);
void for_each_name(Bytes record, const std::function<void(std::string_view)>& visit);
// For a whole one.
std::optional<StoredTicket> ticket_in(Bytes record);
// Gives the ticket that the record is about, or null if it is about none.
const StoredTicket* replay_ticket(Kind kind, Bytes record, Tickets& tickets);

// For a tool, which passes it the records of a session's journal.
class TicketFinder {
public:
    explicit TicketFinder(std::string cl_ord_id) : cl_ord_id_(std::move(cl_ord_id)) {}

    // A change holds only a part of its order, so one reading finds the order, and a second all
    // that was said of it.
    void on_first_reading(Kind kind, Bytes record);
    void on_second_reading(Kind kind, Bytes record);
    [[nodiscard]] bool has_found() const { return number_ != 0; }
    [[nodiscard]] const std::string& client() const { return client_; }
    [[nodiscard]] const StoredTicket& ticket() { return found_[number_]; }

private:
    std::string cl_ord_id_;
    std::string client_;
    std::uint64_t number_ = 0;
    Tickets found_;
};

}  // namespace headroom::fix
