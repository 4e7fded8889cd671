// One connection's numbering of orders, and what the gateway remembers about it. It outlives the
// socket, so a client that comes back can carry on and learn what it missed.
//
// When its incarnation is given up, the conversation is void. A cut-off gateway's next incarnation
// may be long in coming, so until then a void conversation keeps its client and refuses each order.
// It is still told how its cancels went.
#pragma once

#include <boost/circular_buffer.hpp>

#include "client/protocol.h"
#include "frontend/service.h"
#include "frontend/switchboard.h"

namespace headroom::frontend {

class Conversation final : public Listener {
public:
    static constexpr std::size_t answers_max = 1 << 14;
    // More than a connection can have unread. A client that has missed more follows its orders.
    static constexpr std::size_t reports_max = 1 << 19;

    Conversation(Switchboard& switchboard, Permit& permit, std::size_t reports_kept = reports_max)
        : switchboard_(switchboard), permit_(permit), reports_(reports_kept) {}
    ~Conversation() override;
    Conversation(const Conversation&) = delete;
    Conversation& operator=(const Conversation&) = delete;

    // It is void from the start if the gateway is between incarnations.
    [[nodiscard]] bool join();
    // Welcomes the session, repeats the reports after the first `reports_seen`, and ends any other.
    void attach(Session& session, std::uint64_t reports_seen);
    void detach(const Session& session, Instant now);
    void send_heartbeat() { send(client::Heartbeat{.given_up = void_}); }
    // Ends a void conversation's session once its client can log in to a new incarnation, and has
    // had the answers to its cancels or waited long enough for them.
    void dismiss_if_superseded(Instant now);

    [[nodiscard]] Connection connection() const { return connection_; }
    [[nodiscard]] const Permit& permit() const { return permit_; }
    // Set once nobody is attached and the records hold every approval, so that it can be dropped.
    [[nodiscard]] std::optional<Instant> idle_since() const;
    [[nodiscard]] bool void_now() const { return void_; }

    void set_wants_room(std::uint8_t wants) { wants_room_ = wants; }
    void submit(const Order& order, Duration patience, const Labels* labels = nullptr);
    // From here on, an id that has not arrived never will be checked.
    [[nodiscard]] Outcome inquire(const client::Inquiry& inquiry);

    void on_answer(const Order& order, const Answer& answer) override;
    void on_acknowledged(std::uint64_t serial) override;
    void on_report(const Report& report) override;
    void on_restart(Incarnation incarnation) override;

private:
    struct Memory {
        client::Answered answer;
        bool waiting = true;
    };

    void dismiss();
    Memory* recall(std::uint64_t sequence);
    template <class Message>
    void send(const Message& message) {
        if (session_ != nullptr) client::put_frame(session_->output, message);
    }

    Switchboard& switchboard_;
    Permit& permit_;
    Connection connection_;
    Session* session_ = nullptr;
    Instant detached_at_;
    Instant dismiss_at_ = Instant::max();
    bool void_ = false;
    std::uint8_t wants_room_ = 0;       // As in a Submit.
    std::uint64_t sequence_spent_ = 0;  // No id up to here is checked any more.
    std::uint64_t sequence_forgotten_ = 0;
    std::size_t waiting_ = 0;
    std::uint64_t serial_approved_ = 0;
    std::uint64_t serial_saved_ = 0;
    std::uint64_t serial_forgotten_ = 0;  // The highest among the forgotten answers.
    std::uint64_t reports_sent_ = 0;
    boost::circular_buffer<Memory> answers_{answers_max};  // By ascending sequence.
    boost::circular_buffer<Report> reports_;
};

}  // namespace headroom::frontend
