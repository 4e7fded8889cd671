// How a first adapter that stands by shows that it is alive. See runtime/adapter_view.h.
#pragma once

#include "config/cluster_file.h"
#include "runtime/adapter_view.h"

namespace headroom::adapter {

// A loop on which `exchange` is reached only at its standby's address.
Result<std::unique_ptr<runtime::Loop>> open_line_to_standby(const config::ClusterFile& file,
                                                            NodeId exchange);

// What a standby that serves has heard of it.
class FirstAdapter {
public:
    // False if the frame is of no kind that this takes.
    bool on_message(Host& host, Instant now, NodeId from, Frame frame);
    void add_to(runtime::AdapterView& view, Instant now) const;

private:
    std::optional<NodeId> caller_;
    runtime::Pong pong_;
    runtime::SetupView setup_;
    Instant heard_until_;
};

}  // namespace headroom::adapter
