// Finds ports for a cluster that names none.
//
// A stopped node listens nowhere, so its ports look free. Each cluster therefore leaves a note
// under /dev/shm that they are its own, which holds until its data is deleted.
#pragma once

#include "base/descriptor.h"
#include "config/cluster_file.h"

namespace headroom::config {

// Sets the base port. No other cluster picks the same while the returned socket is open.
Result<Descriptor> pick_ports(ClusterFile& file);

// Keeps this user's other clusters off a picked range. The note is lost at a reboot, so renew it
// at every start.
void reserve_ports(const ClusterFile& file);

// Fails if something already listens where this process would.
Result<> check_ports_free(const ClusterFile& file, const std::string& name);

}  // namespace headroom::config
