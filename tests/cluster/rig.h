#pragma once

#include <gmock/gmock.h>

#include <csignal>

#include "cluster/local_cluster.h"
#include "cluster/sample.h"
#include "csv/reference_files.h"
#include "runtime/ping.h"
#include "support/results.h"
#include "support/stalls.h"
#include "support/temporary_folder.h"

namespace headroom::cluster {

using support::error_of;
using support::eventually;
using support::must;
using testing::HasSubstr;

class ClusterTest : public testing::Test {
protected:
    void create(const config::ClusterFile& file) {
        std::signal(SIGPIPE, SIG_IGN);
        std::filesystem::create_directory(folder_ / "reference");
        must(csv::write_reference(sample_reference(), folder_ / "reference"));
        cluster_ = support::create_cluster(file, folder_.path());
    }
    void start(std::initializer_list<const char*> names) {
        for (const char* name : names) must(cluster_->start(name));
    }
    bool answers(NodeId node, Duration timeout = 30s) {
        return cluster_->client().ask<runtime::Pong>({node}, runtime::Ping{}, timeout).has_value();
    }

    support::TemporaryFolder folder_;
    std::unique_ptr<LocalCluster> cluster_;
};

}  // namespace headroom::cluster
