#pragma once

#include <memory>
#include <string>

#include "protocol/node.h"

namespace spdlog {
class logger;
}

namespace headroom::runtime {

// Writes to standard error, from any thread. It stays out of spdlog's global registry, which
// belongs to the program that we may be a part of.
class Log {
public:
    explicit Log(std::string name);
    // Control characters are escaped, so text from outside can't forge a line.
    void write(Severity severity, std::string_view text) const;

private:
    std::shared_ptr<spdlog::logger> logger_;
};

}  // namespace headroom::runtime
