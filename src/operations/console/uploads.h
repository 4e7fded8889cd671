// The files that came with a request, kept on the console's disk for as long as it is alive.
#pragma once

#include "config/cluster_file.h"
#include "console/http.h"

namespace headroom::console {

class Uploads {
public:
    // Deletes those of an earlier life of the console.
    static void clear(const config::ClusterFile& file);
    // The names are the API's own, and never the sender's.
    static Result<std::shared_ptr<const Uploads>> save(const config::ClusterFile& file,
                                                       const std::vector<FormPart>& parts);

    explicit Uploads(config::Path folder) : folder_(std::move(folder)) {}
    Uploads(const Uploads&) = delete;
    Uploads& operator=(const Uploads&) = delete;
    ~Uploads();

    // As a Request with this action has them.
    [[nodiscard]] std::map<std::string, config::Path> paths_for(const std::string& action) const;
    // So that a message names the file, and not where the console keeps it.
    [[nodiscard]] std::string without_folder(std::string text) const;

private:
    config::Path folder_;
    std::map<std::string, config::Path> paths_;
};

}  // namespace headroom::console
