#include "bench/stage.h"

#include <fmt/core.h>
#include <sys/mman.h>

#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>
#include <fstream>

namespace headroom::bench {
namespace {

namespace shared = boost::interprocess;

std::shared_ptr<shared::mapped_region> map(const Path& file, shared::mode_t mode, int flags) {
    return std::make_shared<shared::mapped_region>(shared::file_mapping(file.c_str(), mode), mode,
                                                   0, 0, nullptr, flags);
}

template <class Row>
Mapped<Row> map_rows(const Path& file) {
    if (!std::filesystem::exists(file) || std::filesystem::is_empty(file)) return {};
    const auto region = map(file, shared::read_only, MAP_POPULATE);
    return {region,
            {static_cast<const Row*>(region->get_address()), region->get_size() / sizeof(Row)}};
}

}  // namespace

Stage::Stage(Path folder) : folder_(std::move(folder)) {
    const Path file = folder_ / "board";
    if (!std::filesystem::exists(file)) {
        std::filesystem::create_directories(folder_);
        std::ofstream(file).close();
        std::filesystem::resize_file(file, sizeof(Board));
    }
    const auto region = map(file, shared::read_write, 0);
    board_ = static_cast<Board*>(region->get_address());
    mapping_ = region;
}

Path Stage::orders_file(std::uint32_t gateway) const {
    return folder_ / fmt::format("orders-{}", gateway);
}

Mapped<workload::ScheduledOrder> Stage::orders(std::uint32_t gateway) const {
    return map_rows<workload::ScheduledOrder>(orders_file(gateway));
}

Mapped<workload::ScheduledTick> Stage::ticks() const {
    return map_rows<workload::ScheduledTick>(ticks_file());
}

}  // namespace headroom::bench
