#include "operate/floor.h"

#include "cluster/sample.h"
#include "config/files.h"
#include "operate/words.h"
#include "support/stalls.h"

namespace headroom::operate {

Floor::Floor(std::uint32_t ledgers, std::uint32_t archivers,
             const std::function<void(config::ClusterFile&)>& adjust) {
    config::ClusterFile file{.etcd_members = 0, .consoles = 0};
    file.settings.topology.ledgers = ledgers;
    file.settings.archivers = archivers;
    file.settings.tick = 2ms;
    file.settings.ring_records = 1 << 14;
#ifndef PRICES_WANDER
    file.ticks_per_s = 0;  // Money is compared, so prices move only when a test says so.
#endif
    if (adjust) adjust(file);
    must(csv::write_reference(cluster::sample_reference(), folder_ / "reference"));
    cluster_ = support::create_cluster(file, folder_.path());
    session_ = must(Session::open(cluster_->file()));
    start();
}

void Floor::start() {
    must(cluster_->start_all({"gateway"}));
    must(cluster_->wait_opened(60s));
    for (std::uint32_t index = 0; index < entrances_.size(); ++index) {
        entrances_[index].gateway =
            std::make_unique<Gateway>(GatewayOptions{cluster_->file().path, index});
    }
    must(cluster_->wait_gateways_ready(60s));
}

void Floor::restart() {
    entrances_ = {};
    for (const std::string& name : cluster_->file().process_names()) must(cluster_->kill(name));
    start();
}

Answer Floor::send(const Ticket& ticket) {
    Entrance& entrance = entrances_.at(ticket.gateway);
    Gateway& gateway = *entrance.gateway;
    Answer answer;
    eventually(
        [&] {
            gateway.poll(entrance);
            if (entrance.connection.incarnation != gateway.incarnation())
                entrance.connection = gateway.open_connection().value_or(Connection{});
            last_id_ = {entrance.connection, last_id_.sequence + 1};
            answer = gateway.check(
                {.id = last_id_,
                 .account = ticket.account_id.value_or(
                     gateway.find_account(ticket.account).value_or(any_account)),
                 .instrument = ticket.instrument.value_or(
                     gateway.find_instrument(ticket.symbol).value_or(InstrumentId{UINT32_MAX})),
                 .side = ticket.side,
                 .quantity = ticket.quantity,
                 .price = price_near(ticket.price),
                 .venue_data = ticket.venue_data,
                 .closes = ticket.closes,
                 .handling = ticket.handling});
            return answer.verdict != Verdict::refuse_unavailable;
        },
        ticket.patience);
    return answer;
}

void Floor::wait_until_saved(const Answer& answer) {
    Entrance& entrance = entrances_.at(gateway_of(answer.token.incarnation));
    ASSERT_EQ(answer.verdict, Verdict::approve);
    ASSERT_TRUE(eventually([&] {
        entrance.gateway->poll(entrance);
        return entrance.saved >= answer.token.serial;
    }));
}

void Floor::act(const std::string& action, std::map<std::string, std::string> fields) {
    fields.insert({{"who", "tester"}, {"why", "a drill"}});
    const Receipt receipt = must(perform(*session_, {action, fields}, 30s));
    if (receipt.state != CommandState::in_force) throw std::runtime_error(describe(receipt));
}

Ran Floor::run(const std::string& arguments) {
    const std::string line = fmt::format("cd '{}' && '{}' {} > output 2>&1",
                                         folder_.path().string(), PROGRAM, arguments);
    const int status = std::system(line.c_str());
    return {WEXITSTATUS(status), must(config::read_file(folder_ / "output"))};
}

venue::ExchangeView Floor::exchanges(const venue::ExchangeControl& control) {
    const auto nodes = cluster_->file().nodes(Role::exchange);
    const auto views = cluster_->client().ask_each<venue::ExchangeView>(nodes, control, 30s);
    venue::ExchangeView sum;
    for (const NodeId node : nodes) {
        sum.orders += views.at(node).orders;
        sum.open_orders += views.at(node).open_orders;
        sum.fills += views.at(node).fills;
        sum.drop_backlog += views.at(node).drop_backlog;
    }
    return sum;
}

bool Floor::open_orders_become(std::uint64_t count) {
    return eventually([&] { return exchanges().open_orders == count; }, 30s);
}

config::Path Floor::write(const std::string& name, std::string_view contents) {
    must(config::replace_file(folder_ / name, contents, config::Readers::owner));
    return folder_ / name;
}

}  // namespace headroom::operate
