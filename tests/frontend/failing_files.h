// Makes this thread's file operations fail. It stands in for the C library's functions, so it
// reaches the streams and std::filesystem too.
#pragma once

#include <string>

namespace headroom::frontend {

class FailingFiles {
public:
    // The operation of this number fails, counting from 1, and all later ones if it `lasts`.
    FailingFiles(int number, bool lasts, int error);
    ~FailingFiles();
    FailingFiles(const FailingFiles&) = delete;
    FailingFiles& operator=(const FailingFiles&) = delete;

    // The function that failed first. Empty if none has.
    [[nodiscard]] const std::string& failed() const { return failed_; }
    static bool fails(const char* function);

private:
    int left_;
    bool lasts_;
    int error_;
    std::string failed_;
};

}  // namespace headroom::frontend
