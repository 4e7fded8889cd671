#include "node/moved_prices.h"

#include "config/files.h"

namespace headroom::node {

Result<venue::LastingMoves> open_moved_prices(const config::ClusterFile& file, Host& host) {
    const config::Path path = file.data_folder / "moved-prices";
    venue::LastingMoves moves{.keep = [path, &host](const std::vector<prices::Tick>& all) {
        const Buffer bytes = wire::encode(all);
        const auto saved = config::replace_file(path, std::string(bytes.begin(), bytes.end()),
                                                config::Readers::owner);
        if (!saved) host.log(Severity::alert, "a restart would undo this move: " + saved.error());
    }};
    const auto present = config::is_present(path);
    if (!present || !*present) return present.map([&](bool) { return moves; });
    return config::read_file(path).and_then(
        [&](const std::string& text) -> Result<venue::LastingMoves> {
            auto earlier =
                wire::decode<std::vector<prices::Tick>>(Buffer(text.begin(), text.end()));
            if (!earlier) {
                return failure("{} is damaged; delete it to start at the opening prices",
                               path.string());
            }
            moves.earlier = std::move(*earlier);
            return moves;
        });
}

}  // namespace headroom::node
