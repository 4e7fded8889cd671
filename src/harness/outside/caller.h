// One gateway's client on a real socket. It sends each order when it is due, whatever became of
// those before it, and notes what it hears.
#pragma once

#include <memory>

#include "headroom/client.h"
#include "protocol/reference.h"
#include "runtime/address.h"
#include "runtime/tls.h"
#include "workload/schedule.h"

namespace headroom::outside {

enum class Protocol : std::uint8_t { binary, fix };

// What a client knows of one position of its schedule.
struct Trip {
    std::int64_t sent_ns = 0;  // Zero if it fell due while there was no connection.
    std::int64_t answered_ns = 0;
    std::uint32_t replaces = 0;  // A position plus one.
    Reason reason = Reason::none;
    std::uint8_t repeats = 0;  // How many of its retries have been answered.
    bool crossed_a_break : 1 = false;
    bool is_pending : 1 = false;   // Its last word is a Pending New.
    bool is_disowned : 1 = false;  // It was approved, and then said never to have left.
};

struct Call {
    std::span<const workload::ScheduledOrder> orders;
    const Reference& reference;
    std::uint32_t gateway = 0;
    runtime::Address address;
    ClientOptions login;
    std::optional<runtime::TlsContext> tls;
    std::vector<runtime::Address> others;  // A FIX client tries these in turn, after its own.
};

class Caller {
public:
    explicit Caller(Call call);
    virtual ~Caller() = default;

    // It never waits. `start_ns` is time 0, or zero until that is chosen.
    void turn(std::int64_t start_ns);
    [[nodiscard]] std::int64_t next_due_ns() const;
    [[nodiscard]] virtual int descriptor() const = 0;
    [[nodiscard]] virtual bool is_up() const = 0;
    // All is sent, and either answered or no longer waited for.
    [[nodiscard]] bool is_done() const;

    [[nodiscard]] std::span<const Trip> trips() const { return trips_; }
    [[nodiscard]] Quantity lots_filled() const { return lots_filled_; }
    // Its protocol has promised it each fill, through whatever breaks it has had.
    [[nodiscard]] virtual bool is_owed_every_fill() const = 0;

    std::function<void(Verdict verdict, Duration since_due)> on_answer;

protected:
    // These two do its input and output, and connect when that is due.
    virtual void flush(Instant now) = 0;
    virtual void receive(Instant now) = 0;
    virtual void send(std::uint32_t position, bool is_repeat) = 0;

    // Any answer after the first is to a retry.
    void answered(std::uint32_t position, Reason reason);
    // Unless the protocol will still answer them, the orders on their way are left in doubt.
    void on_break(bool answers_follow);

    const Call call_;
    std::vector<Trip> trips_;
    std::uint32_t next_ = 0;  // The first position that is not due yet.
    Quantity lots_filled_ = 0;

private:
    void send_next();

    std::int64_t start_ns_ = 0;
    std::int64_t progress_ns_ = 0;
    std::uint64_t awaited_ = 0;
    std::uint32_t first_since_break_ = 0;
    std::vector<std::uint32_t> approved_by_handle_;  // Positions plus one.
};

std::unique_ptr<Caller> make_binary_caller(Call call);
std::unique_ptr<Caller> make_fix_caller(Call call);

}  // namespace headroom::outside
