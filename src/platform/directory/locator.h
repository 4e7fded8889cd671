// Lets a tool follow nodes that have moved or been added since its cluster file was read.
#pragma once

#include "config/cluster_file.h"

namespace headroom::directory {

// It reads the directory only while a node is missed, once a second and on a thread of its own, so
// etcd can't hold up a question. Loops that share one share what it has learnt.
std::shared_ptr<runtime::Locator> make_locator(const config::ClusterFile& file);

// With the file's locator, or else a new one.
Result<runtime::LoopOptions> tool_options(const config::ClusterFile& file);

}  // namespace headroom::directory
