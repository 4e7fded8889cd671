// The cores that a thread may use.
#pragma once

#include <vector>

namespace headroom::cluster {

std::vector<int> allowed_cpus();
// Confines the calling thread, and those that it starts later. An empty list changes nothing.
// False if the kernel refuses. It allocates nothing, so a child may call it before its exec.
bool run_on(const std::vector<int>& cpus);

}  // namespace headroom::cluster
