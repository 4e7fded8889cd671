// Either end of a FIX session, for a peer that is trusted to be well formed. It shares no session
// logic with the gateway or the adapter, which it is there to judge.
//
// It keeps no text for a resend: its owner gives each message a note, and writes it again from
// that.
#pragma once

#include <deque>
#include <map>

#include "client/socket.h"
#include "fix_codec/framing.h"
#include "fix_codec/writer.h"

namespace headroom::outside {

class FixSession {
public:
    class Owner {
    public:
        virtual ~Owner() = default;
        // Each that is not the session's own, once and in order. A Reject is among them.
        virtual void on_message(const fix::Incoming& message) = 0;
        // Returns the MsgType.
        virtual char write(std::uint32_t note, fix::Body& body) = 0;
    };

    FixSession(std::string sender, std::string target, Owner& owner)
        : sender_(std::move(sender)), target_(std::move(target)), owner_(owner) {}

    // Either takes the place of any earlier connection.
    void accept(client::Socket socket);
    void call(client::Socket socket, std::string_view password);

    [[nodiscard]] int descriptor() const { return socket_ ? socket_->descriptor() : -1; }
    [[nodiscard]] bool is_connected() const { return socket_.has_value(); }
    [[nodiscard]] bool is_logged_on() const { return is_logged_on_; }
    [[nodiscard]] std::optional<std::uint32_t> note_of(fix::Sequence sequence) const;

    // While nobody is logged on, the message is only numbered.
    void send(std::uint32_t note);
    void flush();
    void receive();

private:
    static constexpr std::uint32_t no_note = UINT32_MAX;

    void hang_up();
    void put(fix::Sequence sequence, char type);
    void send_own(char type);
    void on_arrival(const fix::Incoming& message);
    void on_logon(const fix::Incoming& message);
    void on_next(const fix::Incoming& message);
    void resend(fix::Sequence first, fix::Sequence last);

    const std::string sender_;
    const std::string target_;
    Owner& owner_;
    std::optional<client::Socket> socket_;
    bool has_called_ = false;
    bool is_logged_on_ = false;
    fix::Framer framer_;
    fix::Body body_;
    fix::Stamp stamp_;
    std::string text_;
    Buffer output_;
    std::deque<std::uint32_t> notes_;  // By MsgSeqNum, from 1.
    fix::Sequence next_incoming_ = 1;
    std::map<fix::Sequence, fix::Incoming> early_;
};

// Zero if it has none.
std::int64_t number_in(const fix::Incoming& message, int tag);

}  // namespace headroom::outside
