// Sends an order to a standalone gateway, waits until its approval is saved, and cancels it.
//
//     HEADROOM_SECRET=... example_binary HOST:PORT [HOST:PORT ...]
#include <headroom/client.h>

#include <iostream>

using namespace headroom;
using namespace std::chrono_literals;

struct Events : ClientListener {
    void on_answer(const Order& /*order*/, const Answer& answer) override {
        std::cout << name_of(answer.verdict) << ' ' << name_of(answer.reason) << '\n';
    }
    void on_acknowledged(const Order& /*order*/, const Answer& answer) override {
        std::cout << "acknowledged\n";
        saved = answer.token;
    }
    void on_lost(const Order& /*order*/, const Answer& /*answer*/) override {
        std::cout << "lost with its gateway; it is safe to send again\n";
    }
    void on_report(const Report& report) override {
        cancelled = report.kind == ReportKind::cancelled;
    }

    std::optional<Token> saved;
    bool cancelled = false;
};

int main(int count, char** arguments) {
    const char* secret = std::getenv("HEADROOM_SECRET");
    if (count < 2 || secret == nullptr) return 2;
    Events events;
    Client client(
        {.gateways = {arguments + 1, arguments + count}, .name = "default", .secret = secret},
        events);
    if (!client.wait_until_connected(30s)) {
        std::cerr << client.last_error() << '\n';
        return 1;
    }

    const Order order{.account = client.find_account("A005").value(),
                      .instrument = client.find_instrument("ACME").value(),
                      .side = Side::buy,
                      .quantity = 10,
                      .price = Price{99'500'000}};
    if (!client.submit(order, 1s)) return 1;
    while (client.unsettled() != 0) client.poll(10ms);

    if (!events.saved || !client.cancel(*events.saved)) return 1;
    while (!events.cancelled && client.connected()) client.poll(10ms);
    std::cout << (events.cancelled ? "cancelled\n" : "disconnected\n");
}
