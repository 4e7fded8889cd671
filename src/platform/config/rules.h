// What makes a cluster file impossible or unsafe.
#pragma once

#include "config/cluster_file.h"

namespace headroom::config {

struct Problem {
    // Such as "settings.lease_term". The first of them that the file sets gives the line.
    std::vector<std::string> keys;
    std::string cause;
};

std::optional<Problem> find_problem(const ClusterFile& file);

}  // namespace headroom::config
