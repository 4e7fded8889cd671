#include "adapter/first_adapter.h"

namespace headroom::adapter {

Result<std::unique_ptr<runtime::Loop>> open_line_to_standby(const config::ClusterFile& file,
                                                            NodeId exchange) {
    const auto as_exchange = config::loop_options(file, exchange);
    if (!as_exchange) return tl::unexpected(as_exchange.error());
    return config::loop_options(file, {Role::tool}).and_then([&](runtime::LoopOptions options) {
        options.terms = as_exchange->terms;
        options.addresses = {{exchange, options.standbys.at(exchange)}};
        options.standbys.clear();
        return runtime::Loop::open(std::move(options));
    });
}

bool FirstAdapter::on_message(Host& host, Instant now, NodeId from, Frame frame) {
    const auto on_call = [&](runtime::AdapterWaits /*call*/) {
        caller_ = from;
        host.send(from, runtime::Ping{});
        host.send(from, runtime::SetupQuery{});
    };
    const auto on_pong = [&](const runtime::Pong& pong) {
        if (from == caller_) pong_ = pong;
    };
    const auto on_setup = [&](const runtime::SetupView& setup) {
        if (from != caller_) return;
        setup_ = setup;
        heard_until_ = now + 10 * runtime::AdapterWaits::interval;
    };
    return host.dispatch<runtime::AdapterWaits>(frame, on_call) ||
           host.dispatch<runtime::Pong>(frame, on_pong) ||
           host.dispatch<runtime::SetupView>(frame, on_setup);
}

void FirstAdapter::add_to(runtime::AdapterView& view, Instant now) const {
    if (now >= heard_until_) return;
    view.hears_first = 1;
    view.firsts_pong = pong_;
    view.firsts_setup = setup_;
}

}  // namespace headroom::adapter
