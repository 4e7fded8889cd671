#include "bench/verdict.h"

#include <fstream>

#include "audit/audit.h"
#include "base/parallel.h"

namespace headroom::bench {
namespace {

namespace fs = std::filesystem;

Result<> write_file(const Path& file, std::string_view bytes) {
    std::ofstream out(file, std::ios::binary);
    out.write(bytes.data(), std::ssize(bytes));
    out.close();
    if (!out)
        return failure("can't write {}: {}", file.string(), std::generic_category().message(errno));
    return {};
}

std::vector<Path> history_files(const Path& folder) {
    std::vector<Path> files;
    for (const auto& entry : fs::directory_iterator(folder)) {
        const Path& file = entry.path();
        if ((file.extension() == ".zst" ? file.stem() : file).extension() == ".hist")
            files.push_back(file);
    }
    return files;
}

// A killed writer leaves its spare room in the file, so only the records are copied.
Result<> copy_records(const Path& file, const Path& folder) {
    if (file.extension() == ".zst") {
        std::error_code error;
        fs::copy_file(file, folder / file.filename(), error);
        return error ? failure("can't write {}: {}", folder.string(), error.message()) : Result<>();
    }
    return history::Segment::read(file).and_then([&](const auto& segment) {
        const Bytes bytes = segment->bytes();
        return write_file(folder / file.filename(),
                          {reinterpret_cast<const char*>(bytes.data()), bytes.size()});
    });
}

}  // namespace

Result<> check_outputs(const RunOptions& options) {
    if (!options.history.empty()) fs::create_directories(options.history);
    if (!options.logs.empty()) fs::create_directories(options.logs);
    if (options.report.empty()) return {};
    if (options.report.has_parent_path()) fs::create_directories(options.report.parent_path());
    const bool existed = fs::exists(options.report);
    if (!std::ofstream(options.report, std::ios::app)) {
        return failure("can't write {}", options.report.string());
    }
    if (!existed) fs::remove(options.report);
    return {};
}

Result<> keep_outputs(const RunOptions& options, const config::ClusterFile& file,
                      const Path& history) {
    const Path& to = options.history;
    if (to.empty() && options.logs.empty()) return {};
    const Path logs = options.logs.empty() ? to / "logs" : options.logs;
    fs::create_directories(logs);
    for (const std::string& name : file.process_names()) {
        const Path log = file.log_file(name);
        if (!fs::exists(log)) continue;
        fs::copy_file(log, logs / log.filename(), fs::copy_options::overwrite_existing);
    }
    if (to.empty() || options.hosts.me != 0) return {};
    for (const Path& old : history_files(to)) fs::remove(old);
    const std::vector<Path> files = history_files(history);
    std::vector<Result<>> copies(files.size());
    on_all_cores(files.size(),
                 [&](std::size_t index) { copies[index] = copy_records(files[index], to); });
    const auto failed = std::find_if(copies.begin(), copies.end(), std::logical_not());
    return failed == copies.end() ? Result<>() : *failed;
}

Result<bool> judge(const Path& history_folder, const Path& report) {
    const auto history = history::load(history_folder);
    if (!history) return tl::unexpected(history.error());
    const auto findings = audit::audit(*history, {.threads = 0});
    if (!findings) return tl::unexpected(findings.error());
    fmt::print("{}", audit::summary(*history, *findings));
    const Result<> written =
        report.empty() ? Result<>() : write_file(report, audit::report_json(*history, *findings));
    return written.map([&] { return findings->clean(); });
}

}  // namespace headroom::bench
