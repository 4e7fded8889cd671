// What an earlier release left in an exchange node's folder.
#pragma once

#include "adapter/durable_exchange.h"
#include "config/cluster_file.h"

namespace headroom::adapter {

inline config::Path books_path(const config::ClusterFile& file, NodeId exchange) {
    return file.disk_folder(exchange) / "books";
}

// See directory::claim_old_folder().
Result<> claim_books(const config::ClusterFile& file, NodeId exchange,
                     const DurableExchange::Factory& factory);

// An adapter's file of books.
struct OldBooks {
    static Result<OldBooks> look_at(const config::Path& path);
    // Keeps it under another name, and leaves a note that no earlier release takes for books.
    static Result<> retire(const config::Path& path);

    std::uint64_t checksum = 0;  // Zero if there is none.
    bool is_retired = false;
};

}  // namespace headroom::adapter
