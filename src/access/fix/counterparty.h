// One client's session, on the gateway that holds it. It goes on, and collects reports, while the
// client is away.
#pragma once

#include "fix/blotter.h"
#include "fix/pulse.h"
#include "fix/service.h"

namespace headroom::fix {

class Counterparty final : private Engine::Owner {
public:
    Counterparty(frontend::Switchboard& switchboard, frontend::Permit& permit,
                 const std::string& own_name, std::unique_ptr<Store> store,
                 const ServiceOptions& options, Notebook& notebook, journal::JournalId session);
    ~Counterparty() override;
    Counterparty(const Counterparty&) = delete;
    Counterparty& operator=(const Counterparty&) = delete;

    // For a moment after a takeover, a Logon is best left waiting: its client's next ClOrdIDs are
    // doubted, and would be refused.
    [[nodiscard]] bool is_settling(Instant now);
    Result<> attach(Instant now, frontend::Session& connection, const Incoming& logon);
    void detach(const frontend::Session& connection);
    // Sends a Logout, and takes nothing more from its connection.
    void dismiss(Instant now, const std::string& cause) {
        if (connection_ == nullptr || closing_) return;
        begin_turn(now);
        engine_.log_out(cause);
        engine_.disconnect(cause);
        publish();
    }

    // Before any of the next three.
    void begin_turn(Instant now);
    // Whether this input must wait for the journal. Null stands for any.
    [[nodiscard]] bool must_wait(Instant now, const Incoming* message);
    // Does one step of what must precede the next input. False if there is none.
    bool catch_up();
    void receive(Instant now, const Incoming& message);
    bool on_turn();
    void on_tick(Instant now);

    // Another gateway has taken the session over.
    [[nodiscard]] bool is_lost() const { return store_->is_lost(); }
    [[nodiscard]] bool has_orders_to_expire() const { return blotter_.has_orders_to_expire(); }
    [[nodiscard]] bool has_joined() const { return blotter_.has_joined(); }
    void discard_if_spent() { store_->discard_if_spent(); }
    // For a gateway that stops, once no client is connected. True when all is saved.
    bool wind_up();

private:
    // Numbered messages, which wait until their numbers are reserved.
    struct Unreserved {
        SessionLog::Position needs = 0;
        std::string text;
    };

    void send(const Letter& letter) { engine_.send(letter.type, letter.fields, letter.lasts); }
    void put_out(const std::string& text);
    bool post_owed();
    void publish();
    [[nodiscard]] bool is_output_full() const;
    void tell_of_skips();
    void count_receipts();
    void count_last_receipts();
    void drop_connection();

    void write(const std::string& text) override;
    void on_disconnect(std::string cause) override;
    bool on_application(const Incoming& message) override {
        return blotter_.on_request(message, turn_wall_us_);
    }
    void on_logon(const Incoming& logon) override;
    void on_skipped(Sequence first) override;

    const std::string name_;
    std::unique_ptr<Store> store_;
    Engine engine_;
    WallClock wall_us_;
    std::int64_t turn_wall_us_ = 0;
    std::int64_t attached_us_ = 0;
    std::int64_t heard_us_ = 0;
    const Duration lease_term_;
    std::optional<Instant> settles_until_;
    Pulse pulse_;
    Blotter blotter_;
    // An earlier holder may have answered requests that the journal lacks, with numbers below this.
    Sequence lacks_before_;
    frontend::Session* connection_ = nullptr;
    const frontend::Session* last_connection_ = nullptr;  // It may have ended, but is not closed.
    std::uint64_t output_bytes_ = 0;                      // All that it has been given.
    std::deque<Unreserved> unreserved_;
    std::optional<Instant> logout_came_;
    bool closing_ = false;
    std::optional<Instant> closed_by_;  // Even if its last messages still wait for the keepers.
};

}  // namespace headroom::fix
