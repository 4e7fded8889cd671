#include "runtime/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

namespace headroom::runtime {

Log::Log(std::string name)
    : logger_(std::make_shared<spdlog::logger>(std::move(name),
                                               std::make_shared<spdlog::sinks::stderr_sink_mt>())) {
    logger_->set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %n %l: %v", spdlog::pattern_time_type::utc);
}

void Log::write(Severity severity, std::string_view text) const {
    std::string line;
    for (const char character : text) {
        const auto code = static_cast<unsigned char>(character);
        if (code < 0x20 || code == 0x7f) {
            line += fmt::format("\\x{:02x}", code);
        } else {
            line += character;
        }
    }
    constexpr std::array levels{spdlog::level::info, spdlog::level::warn, spdlog::level::critical};
    logger_->log(levels.at(raw(severity)), "{}", line);
}

}  // namespace headroom::runtime
