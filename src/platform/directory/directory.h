// What etcd holds: one entry for each node, which that node alone writes and writes again whenever
// it is missing. So etcd may forget everything, and nothing that it says is a promise.
#pragma once

#include "directory/etcd.h"

namespace headroom::directory {

struct Entry {
    runtime::Address address;
    // For each shard that this ledger node has led, its last epoch there. The highest one leads.
    std::map<std::uint32_t, std::uint64_t> epochs;

    friend bool operator==(const Entry&, const Entry&) = default;
};

struct Listing {
    std::int64_t revision = 0;  // It changes whenever any entry does.
    std::map<NodeId, Entry> entries;

    [[nodiscard]] std::optional<NodeId> leader(std::uint32_t shard) const;
    // Raises the counts of the roles that can grow while the cluster runs. It stops at a gap, since
    // a journal could otherwise be placed on a keeper that has never started.
    void grow(Topology& topology) const;
};

// See Etcd for the rules of calling.
class Directory {
public:
    // `spread` picks the member to try first.
    static Result<Directory> open(const config::ClusterFile& file, std::uint32_t spread = 0);

    Result<> publish(NodeId node, const Entry& entry);
    Result<Listing> list();
    Result<Listing> list_only(NodeId node);

private:
    explicit Directory(std::unique_ptr<Etcd> etcd) : etcd_(std::move(etcd)) {}

    std::unique_ptr<Etcd> etcd_;
};

}  // namespace headroom::directory
