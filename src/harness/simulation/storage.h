// Disks are replaced, filled, damaged and lost under load, each as soon as the manual allows.
//
// Afterwards every journal can be read, the stream has each record once, the books have every fill,
// and the keepers and either archiver rebuild them.
#pragma once

#include "simulation/faults.h"
#include "simulation/steward.h"
#include "simulation/stream_watch.h"

namespace headroom::sim {

// Three keepers with small files. In some, packs expire.
Blueprint for_storage(Blueprint blueprint, Random& random);

class StorageDrill {
public:
    StorageDrill(Cluster& cluster, Traders& traders, Random random);

    [[nodiscard]] Result<> play();
    [[nodiscard]] std::uint64_t faults() const { return episodes_ + faults_.injected(); }
    [[nodiscard]] bool expires() const;
    // None has expired, or has been given up.
    [[nodiscard]] bool has_every_record() const { return !expires() && !has_lost_; }
    // Once the cluster has settled.
    [[nodiscard]] Result<> check();

private:
    Result<> await_all_whole();
    Result<> replace_in_turn(Role role);
    Result<> replace_keepers() { return replace_in_turn(Role::keeper); }
    Result<> replace_archivers() { return replace_in_turn(Role::archiver); }
    Result<> damage_packs();
    Result<> fill_disks();
    Result<> suffer_other_faults();
    Result<> lose_two_keepers();
    Result<> check_positions();
    void trade_for(Duration time);

    Cluster& cluster_;
    Traders& traders_;
    Random random_;
    Steward steward_{cluster_};
    Faults faults_{cluster_};
    std::optional<StreamWatch> stream_;
    Duration trades_until_{};
    std::uint64_t episodes_ = 0;
    bool has_lost_ = false;
};

}  // namespace headroom::sim
