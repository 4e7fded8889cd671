#include "cluster/provision.h"

#include "config/founding.h"
#include "csv/reference_files.h"
#include "directory/certificates.h"
#include "frontend/clients.h"

namespace headroom::cluster {

Result<Descriptor> provision(config::ClusterFile& file) {
    // A file with a mistake must not be pinned, or mending it would be refused.
    if (auto reference = csv::load_reference(file.reference_folder); !reference) {
        return tl::unexpected(reference.error());
    }
    auto claim = config::found(file);
    if (!claim) return claim;
    if (auto tls = directory::prepare_tls(file); !tls) return tl::unexpected(tls.error());
    return frontend::create_clients_file(file.clients_path()).and_then([&] {
        return std::move(claim);
    });
}

}  // namespace headroom::cluster
