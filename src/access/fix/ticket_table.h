// The tickets that a session has at hand, by number and by ClOrdID. A ticket never moves, and a new
// one gets the memory of the last that left.
#pragma once

#include "fix/name_spans.h"
#include "fix/ticket.h"

namespace headroom::fix {

class TicketTable {
public:
    // It has one leg.
    Ticket& add(std::uint64_t number, const std::string& name) {
        Ticket& ticket = take(number);
        std::vector<Leg> legs = std::move(ticket.legs);
        std::vector<std::string> names = std::move(ticket.names);
        std::string terms = std::move(ticket.terms);
        std::destroy_at(&ticket);
        std::construct_at(&ticket)->number = number;
        legs.resize(1);
        legs.front() = {std::move(legs.front().name = name)};
        names.resize(1);
        names.front() = name;
        (ticket.terms = std::move(terms)).clear();
        ticket.legs = std::move(legs);
        ticket.names = std::move(names);
        by_name_[fingerprint_of(name)] = &ticket;
        return ticket;
    }
    Ticket& add(StoredTicket stored) {
        Ticket& ticket = take(stored.number);
        ticket = Ticket{std::move(stored)};
        for (const std::string& name : ticket.names) {
            Ticket*& named = by_name_[fingerprint_of(name)];
            if (named == nullptr || named->number < ticket.number) named = &ticket;
        }
        return ticket;
    }
    void add_name(Ticket& ticket, const std::string& name) {
        ticket.names.push_back(name);
        by_name_[fingerprint_of(name)] = &ticket;
    }
    void remove(Ticket& ticket) {
        for (const std::string& name : ticket.names) {
            const std::uint64_t key = fingerprint_of(name);
            if (found(by_name_, key) == &ticket) by_name_.erase(key);
        }
        by_number_.erase(std::exchange(ticket.number, 0));
        free_.push_back(&ticket);
    }

    [[nodiscard]] Ticket* find(std::uint64_t number) const { return found(by_number_, number); }
    [[nodiscard]] Ticket* find(const std::string& name) const {
        Ticket* ticket = found(by_name_, fingerprint_of(name));
        return ticket != nullptr && std::ranges::count(ticket->names, name) != 0 ? ticket : nullptr;
    }
    [[nodiscard]] std::size_t size() const { return places_.size() - free_.size(); }
    // A free one has the number zero.
    [[nodiscard]] std::deque<Ticket>& places() { return places_; }

private:
    static Ticket* found(const SplitMap<Ticket*>& map, std::uint64_t key) {
        Ticket* const* ticket = map.find(key);
        return ticket != nullptr ? *ticket : nullptr;
    }
    Ticket& take(std::uint64_t number) {
        if (free_.empty()) free_.push_back(&places_.emplace_back());
        Ticket* ticket = by_number_[number] = free_.back();
        free_.pop_back();
        return *ticket;
    }

    std::deque<Ticket> places_;
    std::vector<Ticket*> free_;
    SplitMap<Ticket*> by_number_;
    SplitMap<Ticket*> by_name_;
};

}  // namespace headroom::fix
