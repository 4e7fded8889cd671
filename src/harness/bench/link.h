// Whole messages between two machines of a run, under TLS. Every call blocks.
#pragma once

#include "base/descriptor.h"
#include "base/units.h"
#include "runtime/stream.h"

namespace headroom::bench {

class Link {
public:
    static constexpr std::size_t message_bytes_max = 16 << 20;

    // The socket may still be dialling.
    Link(Descriptor socket, const runtime::TlsContext& tls);

    Result<> send(std::string_view message, Instant deadline);
    Result<std::string> receive(Instant deadline);
    // It reached somebody who does not hold the key.
    [[nodiscard]] bool was_refused() const { return !stream_.problem().empty(); }

private:
    Result<> wait(bool for_room, Instant deadline);
    [[nodiscard]] std::string cause() const;

    Descriptor socket_;
    runtime::Stream stream_;
    runtime::ByteQueue input_;
};

}  // namespace headroom::bench
