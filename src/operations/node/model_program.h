// Runs a firm's own margin model for a risk worker: a child process for each slot, which reads a
// line of JSON and answers with one. docs/own-model.md is the contract.
#pragma once

#include "config/cluster_file.h"
#include "risk/executor.h"

namespace headroom::node {

// It has no threads, and never waits for a child.
std::unique_ptr<risk::Executor> make_program_executor(const config::ClusterFile& file);

}  // namespace headroom::node
