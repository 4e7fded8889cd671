// What QuickFIX's session costs for one order and its Pending New, with each of three stores and
// no socket or check.
//
//     fix_store EMPTY_FOLDER
#include <fmt/chrono.h>

#include <numeric>

#include "base/invariant.h"
#include "fix/messages.h"
#include "fix/store.h"
#include "runtime/clock.h"
#include "stock_stores.h"

namespace headroom::fix {
namespace {

constexpr int samples = 100'000;

std::string request(char type, int sequence, const std::string& fields) {
    const std::string body =
        fmt::format("35={}|34={}|49=CLIENT|52={:%Y%m%d-%H:%M:%S}|56=GATEWAY|{}", type, sequence,
                    fmt::gmtime(std::time(nullptr)), fields);
    std::string text = fmt::format("8=FIX.4.4|9={}|{}", body.size(), body);
    std::replace(text.begin(), text.end(), '|', '\001');
    return text + fmt::format("10={:03}\001", std::accumulate(text.begin(), text.end(), 0U) % 256);
}

struct Answerer final : Engine::Owner {
    explicit Answerer(SequenceStore& store) : engine("GATEWAY", "CLIENT", store, *this) {}

    void write(const std::string& /*text*/) override { ++written; }
    void on_disconnect() override {}
    bool on_application(const Incoming& /*message*/) override {
        engine.send(execution_report(ticket, ExecType::pending_new));
        return true;
    }

    const Ticket ticket{
        1, "A001", "ACME", "1", {}, Status::pending_new, false, {{"order", {}, {}, 10}}};
    int written = 0;
    Engine engine;
};

void measure(std::string_view name, SequenceStore& store, const std::function<void()>& finish) {
    Answerer answerer(store);
    answerer.engine.connect();
    answerer.engine.receive(request('A', 1, "98=0|108=300|"));
    std::vector<double> times;
    for (int sequence = 2; times.size() < samples; ++sequence) {
        const std::string text = request('D', sequence, "1=A001|11=order|38=10|40=1|54=1|55=ACME|");
        const Instant start = runtime::now();
        answerer.engine.receive(text);
        finish();
        times.push_back(seconds_in(runtime::now() - start) * 1e6);
    }
    INVARIANT(answerer.written == samples + 1);
    std::sort(times.begin(), times.end());
    fmt::print("{:<12} p50 {:6.2f} us   p99 {:6.2f} us\n", name, times[samples / 2],
               times[samples * 99 / 100]);
}

}  // namespace
}  // namespace headroom::fix

int main(int count, char** arguments) {
    using namespace headroom::fix;
    if (count != 2) return 2;
    const std::string folder = arguments[1];
    for (const std::string& place : {std::string(), folder}) {
        const auto stock = StockStore::open(place);
        measure(place.empty() ? "MemoryStore" : "FileStore", *stock,
                [&] { stock->count_incoming(); });
    }
    const auto mapped =
        Store::open({folder + "/mapped.fix", folder + "/mapped.witness"}, true).value();
    measure("mapped log", *mapped, [&] { INVARIANT(mapped->commit()); });
}
