// Package forward hands a command line to the executor before the program has initialized.
//
// Initializing the packages of this executable takes longer than a warm mount. Go initializes
// this package right after syscall, as long as it imports nothing else. It neither parses nor
// formats: the executor runs the same command code for the caller, or declines. Only a prompt
// success ends here. In every other case the program starts as usual, and package cli continues
// with Pending. See journal/command-startup.md.
//
// The request is an HTTP POST to Path. Its body has the fields executable ID, value of --socket,
// working directory and arguments. A reply with status 200 has the fields standard output,
// standard error and exit code. Any other status means that nothing ran. NUL ends each field.
package forward

import (
	"syscall"
	"unsafe"
)

const (
	// Path is the URL path of forwarded commands.
	Path = "/command"
	// MaxRequestBytes bounds the body of a request.
	MaxRequestBytes = 16 << 10

	maxReplyBytes = 4 << 10
	// replyTimeoutMicros bounds the wait without signal handlers.
	replyTimeoutMicros = 100_000
	successSuffix      = "\x00\x000\x00"
)

// Call is a request that the executor may have received.
type Call struct {
	Descriptor int
	// Received is the start of the HTTP response.
	Received []byte
	// PrintedBytes counts the bytes of standard output that are written already.
	PrintedBytes int
}

// Pending is the call that initialization left unfinished, or nil.
var Pending *Call

func init() {
	if Pending = sendCommand(); Pending != nil && Pending.printSuccess() {
		syscall.Exit(0)
	}
}

// GetExecutableID identifies the running program's file, or is empty. Another build could interpret the arguments differently.
func GetExecutableID() string {
	var stat syscall.Stat_t
	if syscall.Stat("/proc/self/exe", &stat) != nil {
		return ""
	}
	return formatNumber(stat.Dev) + ":" + formatNumber(stat.Ino)
}

// sendCommand returns nil if the executor cannot have received a whole request.
func sendCommand() *Call {
	commandLine := readCommandLine()
	socketFlag, ok := inspectArguments(commandLine)
	socket := socketFlag
	if socket == "" {
		socket, _ = syscall.Getenv("SNAPWS_SOCKET")
	}
	if !ok || socket == "" || isTerminal(syscall.Stderr) { // A terminal shows progress.
		return nil
	}
	_, arguments := cutString(commandLine, "\x00")
	directory, err := getWorkingDirectory()
	body := GetExecutableID() + "\x00" + socketFlag + "\x00" + directory + "\x00" + arguments
	if err != nil || len(body) > MaxRequestBytes {
		return nil
	}
	descriptor, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	request := []byte("POST " + Path + " HTTP/1.0\r\nContent-Length: " + formatNumber(uint64(len(body))) + "\r\n\r\n" + body)
	timeout := &syscall.Timeval{Usec: replyTimeoutMicros}
	if syscall.SetsockoptTimeval(descriptor, syscall.SOL_SOCKET, syscall.SO_SNDTIMEO, timeout) == nil &&
		syscall.SetsockoptTimeval(descriptor, syscall.SOL_SOCKET, syscall.SO_RCVTIMEO, timeout) == nil &&
		syscall.Connect(descriptor, &syscall.SockaddrUnix{Name: socket}) == nil {
		if count, _ := syscall.Write(descriptor, request); count == len(request) {
			return &Call{Descriptor: descriptor}
		}
	}
	_ = syscall.Close(descriptor)
	return nil
}

// printSuccess waits briefly for the reply, and reports whether it was a success and is printed.
func (c *Call) printSuccess() bool {
	buffer := make([]byte, maxReplyBytes)
	count, _ := syscall.Read(c.Descriptor, buffer)
	c.Received = buffer[:max(count, 0)]
	header, body := cutString(string(c.Received), "\r\n\r\n")
	output, _ := cutString(body, "\x00")
	if status, _ := cutString(header, "\r\n"); status != "HTTP/1.0 200 OK" || body[len(output):] != successSuffix {
		return false
	}
	count, _ = syscall.Write(syscall.Stdout, []byte(output))
	c.PrintedBytes = max(count, 0)
	return count == len(output)
}

// readCommandLine returns the arguments, each ended by NUL, or nothing if they are too long.
func readCommandLine() string {
	descriptor, err := syscall.Open("/proc/self/cmdline", syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	defer syscall.Close(descriptor) //nolint:errcheck // The file was only read.
	buffer := make([]byte, MaxRequestBytes)
	count, err := syscall.Read(descriptor, buffer)
	if err != nil || count == len(buffer) {
		return ""
	}
	return string(buffer[:count])
}

// inspectArguments guesses the value of --socket, and whether forwarding is worth a try. The executor checks both.
func inspectArguments(commandLine string) (socket string, ok bool) {
	var argument, command string
	for _, rest := cutString(commandLine, "\x00"); rest != ""; {
		argument, rest = cutString(rest, "\x00")
		switch name, value := cutString(argument, "="); {
		case argument == "--socket":
			socket, rest = cutString(rest, "\x00")
		case name == "--socket":
			socket = value
		case name == "--timeout": // Only this process can enforce it against an executor that hangs.
			return "", false
		case command == "" && name != "--json":
			command = argument
		}
	}
	return socket, command == "mount" || command == "status" || command == "commit" || command == "unmount"
}

// getWorkingDirectory prefers $PWD, as os.Getwd does.
func getWorkingDirectory() (string, error) {
	var current, named syscall.Stat_t
	if path, _ := syscall.Getenv("PWD"); path != "" && path[0] == '/' && syscall.Stat(".", &current) == nil && syscall.Stat(path, &named) == nil &&
		current.Dev == named.Dev && current.Ino == named.Ino {
		return path, nil
	}
	return syscall.Getwd()
}

func isTerminal(descriptor int) bool {
	var settings syscall.Termios
	_, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(descriptor), syscall.TCGETS, uintptr(unsafe.Pointer(&settings)))
	return errno == 0
}

// cutString stands in for strings.Cut, whose package is initialized late.
func cutString(text, separator string) (before, after string) {
	for index := 0; index+len(separator) <= len(text); index++ {
		if text[index:index+len(separator)] == separator {
			return text[:index], text[index+len(separator):]
		}
	}
	return text, ""
}

func formatNumber(number uint64) string {
	digit := string(rune('0' + number%10))
	if number < 10 {
		return digit
	}
	return formatNumber(number/10) + digit
}
