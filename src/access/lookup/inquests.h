// The inquests that are under way, one for each incarnation that somebody is asking about.
//
// Anyone may ask about incarnations that never were, and each costs a reading of a shard's journal.
// So an inquest counts against the client that opened it, in number and in its share of the
// reading. The incarnations that are beyond its share take turns.
#pragma once

#include <deque>

#include "lookup/inquest.h"

namespace headroom::lookup {

class Inquests {
public:
    static constexpr std::size_t open_max = 256;
    static constexpr Duration kept_for = 10s;  // After the last question.

    Inquests(Host& host, const Settings& settings) : host_(host), settings_(settings) {}

    Reply ask(Instant now, const Question& question);
    void on_message(Instant now, NodeId from, Frame frame);
    // True if it read anything.
    bool on_tick(Instant now);

    ExchangeOf exchange_of;  // Only a question reads it.

private:
    struct Open {
        Inquest inquest;
        Asker opener = nullptr;
        Instant asked_at;
        Instant opened_at;
        bool has_answered = false;
    };
    // Those that one client has found no room for, oldest first.
    struct Queue {
        std::deque<Incarnation> order;
        std::map<Incarnation, Instant> asked_at;
        Instant next_turn;
    };
    using OpenOnes = std::map<Incarnation, Open>;

    bool open(Instant now, Incarnation incarnation, Asker asker);
    OpenOnes::iterator close(OpenOnes::iterator place);
    void make_room_for(Instant now, Asker asker);
    void take_turn(Instant now, Asker asker, Queue& queue);

    Host& host_;
    const Settings& settings_;
    Shares shares_{open_max};
    OpenOnes open_;
    std::map<Asker, Queue> queues_;
};

}  // namespace headroom::lookup
