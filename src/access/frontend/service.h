// A protocol, as the server sees it: bytes in and bytes out, with no socket or clock of its own.
#pragma once

#include <memory>
#include <string>

#include "base/units.h"
#include "base/wire.h"

namespace headroom::frontend {

class Permit;

// One TCP connection.
class Session {
public:
    virtual ~Session() = default;
    // Handles a few messages from the front of `in`, so that other clients get their turn. True if
    // it stopped with more to do.
    virtual bool on_input(Instant now, Bytes& in) = 0;
    virtual void on_tick(Instant now) = 0;
    [[nodiscard]] virtual bool logged_in() const = 0;

    void refuse(std::string cause) {
        ended = true;
        complaint = std::move(cause);
    }

    std::string complaint;  // For the log.
    Buffer output;          // The server takes what it can send.
    bool ended = false;     // The server tries once to send the output, and closes.

    // Of the bytes that were taken from `output`, so many of the last may not have arrived. The
    // server lowers it only if the session wants receipts.
    std::size_t unconfirmed = 0;
    // The first bytes of `output` that repeat what the client missed. They are no sign of slowness.
    std::size_t replayed = 0;
    bool wants_receipts = false;
    bool is_aborted = false;  // What has reached the client's machine may not have been read.
    // The connection ends once the client's machine has been out of reach for so long.
    static constexpr Duration usual_cut_max = 10s;
    Duration cut_max = usual_cut_max;
    bool lingers = false;  // Once it has ended, the server waits a moment for the last receipts.
};

class Service {
public:
    virtual ~Service() = default;
    // Besides those that it began with. The permit must outlive it.
    virtual void add_client(Permit& /*permit*/) {}
    virtual std::unique_ptr<Session> accept(Instant now) = 0;
    virtual void on_tick(Instant /*now*/) {}
    // Does a few microseconds of work that can wait for orders. False if there was none.
    virtual bool on_turn() { return false; }
};

}  // namespace headroom::frontend
