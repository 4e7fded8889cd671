#include "console/uploads.h"

#include <atomic>
#include <boost/algorithm/string.hpp>

#include "config/files.h"

namespace headroom::console {
namespace {

constexpr std::array<std::string_view, 4> names{"instruments", "accounts", "positions", "file"};

config::Path root_of(const config::ClusterFile& file) { return file.data_folder / "uploads"; }

}  // namespace

void Uploads::clear(const config::ClusterFile& file) {
    std::error_code ignored;
    std::filesystem::remove_all(root_of(file), ignored);
}

Result<std::shared_ptr<const Uploads>> Uploads::save(const config::ClusterFile& file,
                                                     const std::vector<FormPart>& parts) {
    static std::atomic<std::uint64_t> count{0};
    auto uploads = std::make_shared<Uploads>(root_of(file) / std::to_string(++count));
    for (const FormPart& part : parts) {
        if (part.filename.empty()) continue;
        if (std::ranges::count(names, part.name) == 0) {
            return failure("the file '{}' does not belong here", part.name);
        }
        const char* ending = boost::iends_with(part.filename, ".zst") ? ".csv.zst" : ".csv";
        const config::Path path = uploads->folder_ / (part.name + ending);
        if (!uploads->paths_.emplace(part.name, path).second) {
            return failure("'{}' is given twice", part.name);
        }
        const auto saved = config::create_folder(uploads->folder_).and_then([&] {
            return config::replace_file(path, part.content, config::Readers::owner);
        });
        if (!saved) return tl::unexpected(saved.error());
    }
    return uploads;
}

Uploads::~Uploads() {
    std::error_code ignored;
    std::filesystem::remove_all(folder_, ignored);
}

std::map<std::string, config::Path> Uploads::paths_for(const std::string& action) const {
    if (action != "load" || paths_.empty()) return paths_;
    return {{"folder", folder_}};
}

std::string Uploads::without_folder(std::string text) const {
    boost::erase_all(text, folder_.string() + "/");
    boost::replace_all(text, folder_.string(), "the upload");
    return text;
}

}  // namespace headroom::console
