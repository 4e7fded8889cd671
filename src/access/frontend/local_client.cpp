#include "frontend/local_client.h"

#include "frontend/clients.h"

namespace headroom::frontend {

Result<ClientOptions> local_client(const config::ClusterFile& file, const std::string& name,
                                   std::uint32_t first) {
    const std::uint32_t count = file.count(Role::gateway);
    if (first >= count) return failure("{} has no gateway {}", file.path.string(), first);
    const auto clients = load_clients(file.clients_path());
    if (!clients) return tl::unexpected(clients.error());
    for (const Credentials& client : *clients) {
        if (client.name != name) continue;
        ClientOptions options{.name = name, .secret = client.secret};
        for (std::uint32_t offset = 0; offset < count; ++offset) {
            options.gateways.push_back(file.binary_address((first + offset) % count).text());
        }
        return options;
    }
    return failure("{} has no client \"{}\"", file.clients_path().string(), name);
}

}  // namespace headroom::frontend
