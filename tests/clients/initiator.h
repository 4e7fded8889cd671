// QuickFIX's own socket initiator, unchanged, behind a header that C++20 can include.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

namespace headroom {

using FixFields = std::map<int, std::string>;

class Initiator {
public:
    // Logs on to gateway 0 as "default", and again whenever the connection breaks.
    Initiator(int port, const std::string& secret, bool resets_at_logon = false,
              const std::string& target = "HEADROOM0");
    ~Initiator();

    bool logged_on() const;
    // While it is not logged on, the engine keeps the message for a resend.
    void send(const std::string& type, const FixFields& fields,
              const std::vector<FixFields>& legs = {});
    // The application messages so far.
    std::vector<FixFields> received() const;

private:
    class Application;
    std::unique_ptr<Application> application_;
};

// For each message of the stream, "valid" or what QuickFIX finds wrong with it.
std::vector<std::string> validate_fix(const std::string& stream,
                                      const std::string& dictionary_file);

}  // namespace headroom
