// What etcd holds: one entry for each node, which that node alone writes and writes again whenever
// it is missing. So etcd may forget everything, and nothing that it says is a promise.
//
// All nodes share one login to etcd. So each signs its entry, and one that its node has not signed
// counts as missing.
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
    // A ledger keeps the count of ledgers that it started with, which gives it its shards.
    void grow(Topology& topology, Role of_node = Role::tool) const;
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
    struct Signed {
        std::string text;
        std::optional<runtime::KeyCertificate> signer;  // Empty unless it is sound.
    };

    Directory(config::ClusterFile file, const runtime::NodeKey& key, std::unique_ptr<Etcd> etcd)
        : file_(std::move(file)), own_key_(key), etcd_(std::move(etcd)) {}
    Result<Listing> listing_of(const Result<KeyValues>& found);

    config::ClusterFile file_;
    runtime::NodeKey own_key_;
    std::unique_ptr<Etcd> etcd_;
    std::map<NodeId, Signed> checked_;  // So that each signature is checked once.
};

// Of the node's entry in etcd.
std::string key_of(NodeId node);

}  // namespace headroom::directory
