// A gateway that talks to its exchange itself. It sends an order only after an approve, with the
// token, and passes every report back, which is what frees the order's charge.
//
// The cluster's exchange nodes must be adapters that see this connection (docs/clients.md). With
// the simulated exchanges, the order is refused with no_adapter.
//
//     example_own_exchange CLUSTER_FILE GATEWAY_INDEX
#include <headroom/gateway.h>

#include <iostream>
#include <thread>

using namespace headroom;
using namespace std::chrono_literals;

// Stands for the firm's own connection. This exchange lets every order expire.
Report send_to_exchange(const Order& order, const Answer& answer) {
    std::cout << "sent " << order.quantity << " at no worse than "
              << static_cast<double>(answer.worst_price.micros) / 1e6 << '\n';
    return {.token = answer.token,
            .quantity = static_cast<std::int32_t>(order.quantity),
            .kind = ReportKind::cancelled};
}

struct Events : Listener {
    void on_answer(const Order& /*order*/, const Answer& late) override { answer = late; }
    void on_acknowledged(std::uint64_t serial) override { saved = serial; }
    void on_restart(Incarnation /*incarnation*/) override { std::exit(1); }

    std::optional<Answer> answer;
    std::uint64_t saved = 0;
};

int main(int count, char** arguments) {
    if (count != 3) return 2;
    Gateway gateway({.cluster_file = arguments[1],
                     .index = static_cast<std::uint32_t>(std::stoul(arguments[2])),
                     .own_exchange_connection = true});
    if (!gateway.wait_until_ready(30s)) return 1;
    Events events;
    const auto poll = [&] {
        if (gateway.poll(events) == 0) std::this_thread::sleep_for(100us);
    };

    const Order order{.id = {gateway.open_connection().value(), 1},
                      .account = gateway.find_account("A002").value(),
                      .instrument = gateway.find_instrument("ACME").value(),
                      .side = Side::sell,
                      .quantity = 10};
    events.answer = gateway.submit(order, 1s);
    while (!events.answer) poll();
    const Answer answer = *events.answer;
    std::cout << name_of(answer.verdict) << ' ' << name_of(answer.reason) << '\n';
    if (answer.verdict != Verdict::approve) return 1;

    const Report report = send_to_exchange(order, answer);
    while (!gateway.report(report)) poll();
    while (events.saved < answer.token.serial) poll();
    std::cout << "acknowledged\n";
}
